//! No member can bring a master down, whatever it says in its sessions, and no master a member.

use std::collections::BTreeMap;
use std::time::Duration;

use glockworks_fuzz::{Fuzzer, run};
use glockworks_lock::message::{FromGlock, Outcome, Report, Session, ToGlock};
use glockworks_lock::{
    Acquired, Client, ClientAction, ClientSettings, Deferral, Epoch, Incarnation, Kind, LockId,
    Master, MasterAction, MasterId, MasterSettings, MasterView, Mode, Request, ShardId, ToClient,
    ToMaster, Wait,
};
use glockworks_runtime::Instant;

const MEMBERS: [Incarnation; 3] = [Incarnation(1), Incarnation(2), Incarnation(3)];
const OBJECT: u64 = 1;
const SHARD: ShardId = ShardId::of(OBJECT);

/// Made up, but for a few locks of one shard, so that the members get in each other's way.
fn invent(fuzzer: &mut Fuzzer, own: Session) -> ToMaster {
    let mut message = fuzzer.invent();
    let mut crowd = |lock: &mut LockId| {
        *lock = LockId::new(*fuzzer.pick(&[Kind::Inode, Kind::Inode, Kind::Host]), OBJECT, 0);
    };
    match &mut message {
        ToMaster::Report { session, shard, batch, .. } => {
            (*session, *shard) = (own, SHARD);
            batch.glocks.iter_mut().for_each(|held| crowd(&mut held.lock));
            batch.records.iter_mut().for_each(|held| held.target.file = OBJECT);
        }
        ToMaster::Glock { session, lock, .. } | ToMaster::Value { session, lock, .. } => {
            *session = own;
            crowd(lock);
        }
        ToMaster::Record { session, target, .. } => (*session, target.file) = (own, OBJECT),
    }
    message
}

#[test]
fn a_master() {
    let mut answers = 0;
    run(2000, 16 << 20, |fuzzer| {
        let mut master = Master::new(MasterSettings::default());
        let mut view =
            MasterView { live: MEMBERS.into(), dead: vec![], shards: vec![(SHARD, Epoch(1))] };
        let (mut now, mut sessions) = (Instant::ORIGIN, BTreeMap::new());
        master.apply_view(&view, now);
        MEMBERS.into_iter().for_each(|member| master.connected(member, now));
        for _ in 0..300 {
            while let Some(action) = master.poll_action() {
                match action {
                    MasterAction::Send { to, message: ToClient::Invite { sessions: new } } => {
                        let session = new[0].1;
                        sessions.insert(to, session);
                        if !fuzzer.one_in(4) {
                            let batch = Box::new(Report::default());
                            let report =
                                ToMaster::Report { session, shard: SHARD, batch, last: true };
                            master.handle(to, report, now);
                        }
                    }
                    MasterAction::Send { .. } => answers += 1,
                    MasterAction::Blame { .. }
                    | MasterAction::ShardReady { .. }
                    | MasterAction::Inquire { .. } => {}
                }
            }
            let member = *fuzzer.pick(&MEMBERS);
            now = now + Duration::from_millis(fuzzer.few(2000) as u64);
            match fuzzer.below(100) {
                0 | 1 => master.connected(member, now),
                2 => master.disconnected(member),
                3 => {
                    view.shards[0].1.0 += 1;
                    master.apply_view(&view, now);
                }
                4..10 => master.handle_timeout(now),
                _ => master.handle(member, invent(fuzzer, sessions[&member]), now),
            }
        }
        master.dump(now, 10);
        master.dump_records(now, 10);
    });
    assert!(answers > 0, "the master ignored everything");
}

#[test]
fn a_client() {
    const MODES: [Mode; 4] = [Mode::Unlocked, Mode::Shared, Mode::Exclusive, Mode::Deferred];
    let (master, lock) = (MasterId(1), LockId::new(Kind::Inode, OBJECT, 0));
    let (mut grants, mut impossible) = (0, 0);
    run(2000, 16 << 20, |fuzzer| {
        let mut client = Client::new(ClientSettings::default());
        let (mut now, session) = (Instant::ORIGIN, Session { epoch: Epoch(1), number: 1 });
        client.handle(master, ToClient::Invite { sessions: vec![(SHARD, session)] }, now).unwrap();
        let (mut asked, mut holders, mut is_demoting) = (None, 0, false);
        for _ in 0..300 {
            while let Some(action) = client.poll_action() {
                match action {
                    ClientAction::Send {
                        message: ToMaster::Glock { message: FromGlock::Request { id, .. }, .. },
                        ..
                    } => asked = Some(id),
                    ClientAction::Granted { .. } => (holders, grants) = (holders + 1, grants + 1),
                    ClientAction::Demote { .. } => is_demoting = true,
                    _ => {}
                }
            }
            now = now + Duration::from_millis(fuzzer.few(2000) as u64);
            let message = match (fuzzer.below(10), asked) {
                (0 | 1, _) => {
                    let request = Request::new(*fuzzer.pick(&MODES[1..3]), Wait::Try);
                    let wait =
                        *fuzzer.pick(&[Wait::Try, Wait::Until(now + Duration::from_secs(5))]);
                    let request = Request { wait, ..request.with_deferral(Deferral::Accept) };
                    holders +=
                        u32::from(matches!(client.acquire(lock, request, now), Acquired::Held(_)));
                    continue;
                }
                (2, _) if holders > 0 => {
                    holders -= 1;
                    client.unhold(lock, now);
                    continue;
                }
                (3, _) if std::mem::take(&mut is_demoting) => {
                    client.demoted(lock, now);
                    continue;
                }
                (4, _) => {
                    client.handle_timeout(now);
                    continue;
                }
                (5 | 6, Some(id)) => {
                    let outcome = Outcome::Granted(*fuzzer.pick(&MODES));
                    ToClient::Glock { session, lock, message: ToGlock::Outcome { id, outcome } }
                }
                (7, _) => fuzzer.invent(),
                _ => ToClient::Glock { session, lock, message: fuzzer.invent() },
            };
            impossible += u32::from(client.handle(master, message, now).is_err());
        }
    });
    assert!(grants > 0 && impossible > 0, "the client ignored everything");
}
