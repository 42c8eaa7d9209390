//! Lock clients keep working while the processes around them fail.

use std::fs;
use std::thread::sleep;

use glockworks_cli::Wiring;
use glockworks_cluster::Member;
use glockworks_lock::{DEFAULT_WAIT, Kind, LockId, Mode, Request, Wait};
use glockworks_runtime::{block_on, now, timeout};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use serde_json::{Value, json};

use crate::farm::{Farm, Job, copy_folder, eventually, is_small_machine, seconds};

/// What docs/semantics.md lets one failure add to a wait.
const ONE_FAILURE_MS: f64 = 10_000.0;
const ANY_WAIT_MS: f64 = 30_000.0;

/// Few keys, so that whoever fails has locks that the others want, with conversions in flight.
fn clients(farm: &Farm, first: u16, count: u16, run_seconds: u64, flags: &str) -> Job {
    let rate = count * if is_small_machine() { 20 } else { 100 };
    let mut job = farm.run(&format!(
        "bench locks --json --first-client {first} --nodes {count} --seconds {run_seconds} \
         --rate {rate} --keys 5000 --impatient 5 {flags}"
    ));
    job.wait_for_line("ready");
    job
}

#[track_caller]
fn assert_undisturbed(report: &Value, longest_wait_ms: f64) {
    assert_eq!(report["conflicts"], 0);
    assert_eq!(report["failed"], 0);
    assert_eq!(report["fenced"], json!([]));
    assert!(report["requests"].as_u64().unwrap() > 100);
    assert!(report["max_ms"].as_f64().unwrap() <= longest_wait_ms);
}

#[test]
// needs: cores=8 seconds=40
fn clients_work_on_while_masters_are_killed_paused_and_cut_off() {
    let farm = Farm::start("--nodes 0");
    let all = clients(&farm, 0, 96, 34, "--held 20000");
    sleep(seconds(1));
    farm.kill("master-0");
    sleep(seconds(3));
    farm.up("").succeeds();

    farm.signal("master-1", SIGSTOP);
    sleep(seconds(7));
    farm.signal("master-1", SIGCONT);
    sleep(seconds(5));

    let cut = farm.cut_off("master-2");
    sleep(seconds(7));
    drop(cut);

    assert_undisturbed(&all.json(), ONE_FAILURE_MS);
    farm.up("").succeeds();
    farm.stop_and_check();
}

#[test]
// needs: cores=8 seconds=24
fn a_second_master_dies_while_the_first_ones_locks_are_rebuilt() {
    let farm = Farm::start("--nodes 0");
    let slow = clients(&farm, 95, 1, 20, "");
    let all = clients(&farm, 0, 95, 8, "--held 100000");
    sleep(seconds(1));
    // No rebuild can end without this client's report.
    slow.signal(SIGSTOP);
    farm.kill("master-0");
    eventually("master-1 takes over", seconds(10), || {
        farm.run("status --json").json()["masters"][1]["state"] == "rebuilding"
    });
    farm.kill("master-1");
    slow.signal(SIGCONT);
    assert_eq!(slow.json()["conflicts"], 0);
    assert_undisturbed(&all.json(), ANY_WAIT_MS);
    farm.stop_and_check();
}

#[test]
// needs: cores=8 seconds=49
fn clients_work_on_while_others_are_killed_paused_and_cut_off() {
    let farm = Farm::start("--nodes 0");
    let killed = clients(&farm, 94, 1, 60, "");
    let paused = clients(&farm, 95, 1, 45, "");
    let rest = clients(&farm, 0, 94, 36, "");
    sleep(seconds(1));
    killed.signal(SIGKILL);
    sleep(seconds(6));

    paused.signal(SIGSTOP);
    sleep(seconds(11));
    paused.signal(SIGCONT);
    sleep(seconds(2));

    // This one is among the rest, so that its holds are judged against theirs.
    let cut = farm.cut_off("client-7");
    sleep(seconds(11));
    drop(cut);

    let rest = rest.json();
    assert_eq!(rest["conflicts"], 0);
    assert_eq!(rest["fenced"], json!([7]));
    assert_eq!(rest["clients_with_failures"], json!([7]));
    assert!(rest["max_ms"].as_f64().unwrap() <= ONE_FAILURE_MS);
    assert_eq!(paused.json()["fenced"], json!([95]));
    assert!(farm.is_healthy());
    farm.stop_and_check();
}

#[test]
// needs: cores=8 seconds=31
fn clients_work_on_while_etcd_has_no_quorum_and_members_return_empty_or_old() {
    let farm = Farm::start("--nodes 0 --etcd-members 3");
    farm.kill("etcd-2");
    copy_folder(&farm.path("etcd-2"), &farm.path("backup"));
    farm.up("").succeeds();

    let all = clients(&farm, 0, 24, 25, "");
    farm.kill("etcd-0");
    farm.kill("etcd-1");
    sleep(seconds(8));
    assert!(!farm.is_healthy());
    fs::remove_dir_all(farm.path("etcd-0")).unwrap();
    farm.up("").succeeds();

    farm.kill("etcd-2");
    fs::remove_dir_all(farm.path("etcd-2")).unwrap();
    copy_folder(&farm.path("backup"), &farm.path("etcd-2"));
    farm.up("").succeeds();

    // Only a working etcd lets the others take over from it.
    farm.kill("master-0");
    assert_undisturbed(&all.json(), ONE_FAILURE_MS);
    farm.stop_and_check();
}

/// A newcomer, who knows only what etcd says now, must not get what an old member still holds.
fn nobody_holds_a_lock_twice_after(damage: impl Fn(&Farm)) {
    let farm = Farm::start("--nodes 0");
    farm.kill("etcd-0");
    copy_folder(&farm.path("etcd-0"), &farm.path("backup"));
    farm.up("").succeeds();

    let wiring = Wiring::new(&farm.config(), None).unwrap();
    let all = clients(&farm, 0, 24, 15, "");
    block_on(async {
        let old = join(&wiring, "old").await;
        let _held = old.acquire(LOCK, exclusive()).await.unwrap();
        // The masters too, or they would simply put back what they remember.
        for name in ["etcd-0", "master-0", "master-1", "master-2"] {
            farm.kill(name);
        }
        fs::remove_dir_all(farm.path("etcd-0")).unwrap();
        damage(&farm);
        farm.up("--only etcd-0,master-0,master-1,master-2").succeeds();

        let new = join(&wiring, "new").await;
        let _taken = new.acquire(LOCK, exclusive()).await.unwrap();
        assert!(old.lease_left().is_zero(), "two members hold one lock in EX");
        timeout(seconds(10), old.fenced()).await.unwrap();
    });
    let report = all.json();
    assert_eq!(report["conflicts"], 0);
    assert!(report["max_ms"].as_f64().unwrap() <= ANY_WAIT_MS);
    farm.run("bench locks --seconds 1 --rate 1000").succeeds();
    farm.stop_and_check();
}

#[test]
// needs: cores=8 seconds=22
fn nobody_holds_a_lock_twice_after_etcd_comes_back_empty() {
    nobody_holds_a_lock_twice_after(|_| {});
}

#[test]
// needs: cores=8 seconds=22
fn nobody_holds_a_lock_twice_after_etcd_comes_back_old() {
    nobody_holds_a_lock_twice_after(|farm| copy_folder(&farm.path("backup"), &farm.path("etcd-0")));
}

#[test]
// needs: kind=waits seconds=13
fn a_client_that_ignores_a_callback_is_shown_and_then_fenced() {
    let farm = Farm::start("--nodes 0");
    let wiring = Wiring::new(&farm.config(), None).unwrap();
    block_on(async {
        let (deaf, waiter) = (join(&wiring, "deaf").await, join(&wiring, "waiter").await);
        let _never_released = deaf.acquire(LOCK, exclusive()).await.unwrap();
        let waiting = waiter.acquire(LOCK, exclusive());
        glockworks_runtime::sleep(seconds(1)).await;
        let shown = farm.run("locks").succeeds();
        assert!(["Inode/7/0", "deaf", "waiter"].iter().all(|it| shown.contains(it)), "{shown}");

        let _held = waiting.await.expect("the lock moves before the wait's deadline");
        assert!(deaf.lease_left().is_zero());
        assert!(deaf.disk().write_forced(1 << 29, vec![0; 4096].into()).await.is_err());
        timeout(seconds(5), deaf.fenced()).await.unwrap();
    });
    farm.stop_and_check();
}

const LOCK: LockId = LockId::new(Kind::Inode, 7, 0);

fn exclusive() -> Request {
    Request::new(Mode::Exclusive, Wait::Until(now() + DEFAULT_WAIT))
}

async fn join(wiring: &Wiring, name: &str) -> std::rc::Rc<Member> {
    let (environment, settings) = wiring.membership(name).await.unwrap();
    timeout(seconds(60), Member::join(&environment, settings)).await.unwrap().unwrap()
}
