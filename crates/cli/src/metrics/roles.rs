//! What each role has to say. Help texts are the only list of the metrics, so they must be enough.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use glockworks_cluster::observer::Histogram;
use glockworks_cluster::observer::{Load, Observer, Programs, Summary};
use glockworks_cluster::{MasterReport, View, inspect};
use glockworks_disk::{Waits, waits_for_store};
use glockworks_runtime::timeout;
use glockworks_store::Store;

use super::Page;
use crate::wiring::Wiring;

const PATIENCE: Duration = Duration::from_millis(500);

/// One metric to a row reads better than one to five lines.
macro_rules! add {
    ($page:ident, $prefix:literal, $($name:literal $value:expr, $help:literal;)*) => {
        $($page.add(concat!($prefix, $name), $value, $help);)*
    };
}

pub fn process(page: &mut Page, role: &str, name: &str) {
    let labels = [("role", role), ("name", name), ("version", env!("CARGO_PKG_VERSION"))];
    page.family("glockworks_info", "Always 1; the labels say which process this is.")
        .add(&labels, 1);
    let Ok(stat) = procfs::process::Process::myself().and_then(|it| it.stat()) else { return };
    let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
    let started = procfs::boot_time_secs().unwrap_or(0) as f64 + seconds(stat.starttime);
    add! { page, "process_",
        "cpu_seconds_total" seconds(stat.utime + stat.stime), "Processor time.";
        "resident_memory_bytes" stat.rss * procfs::page_size(), "Resident memory.";
        "start_time_seconds" started, "When the process started, since 1970.";
    }
}

pub fn store(page: &mut Page, store: &Store, folder: &Path) {
    let traffic = store.traffic();
    page.family("glockworks_store_requests_total", "Requests answered.")
        .add(&[("kind", "read")], traffic.reads)
        .add(&[("kind", "write")], traffic.writes)
        .add(&[("kind", "flush")], traffic.flushes)
        .add(&[("kind", "preempt")], traffic.preempts)
        .add(&[("kind", "other")], traffic.others);
    add! { page, "glockworks_store_",
        "requests_in_progress" traffic.in_progress(), "Requests not yet answered.";
        "read_bytes_total" traffic.read_bytes, "Bytes read.";
        "written_bytes_total" traffic.written_bytes, "Bytes written.";
        "written_places_total" traffic.written_places, "Stretches of the disk written. One request may write many.";
        "failures_total" traffic.failures, "Requests that its own disk failed, or had no room for.";
        "rotten_sectors_total" store.rotten_sectors(), "Sectors that failed their checksums, each time that they were read.";
        "unsummed_bytes" store.unsummed_bytes(), "How much of a disk from release 0.1.0 has no checksums yet.";
    }
    for (name, waits, help) in [
        ("read", traffic.read_waits, "Time to serve a read."),
        ("write", traffic.write_waits, "Time to serve a write or a commit."),
        ("log", store.log_waits(), "Time that its own disk took for a batch of its log."),
    ] {
        disk_waits(page, &format!("glockworks_store_{name}_seconds"), waits, help);
    }
    if let Ok(space) = nix::sys::statvfs::statvfs(folder) {
        let bytes = |blocks| blocks * space.fragment_size();
        add! { page, "glockworks_store_",
            "backing_bytes" bytes(space.blocks()), "Size of the file system under its sparse files.";
            "backing_free_bytes" bytes(space.blocks_available()), "Room left there.";
        }
    }
}

fn disk_waits(page: &mut Page, name: &str, waits: Waits, help: &str) {
    let waits = (&waits.counts[..], Duration::from_nanos(waits.nanoseconds));
    page.histogram(name, Waits::bounds(), waits, help);
}

/// It asks as `status` does, which also proves that the master takes connections.
pub async fn master(page: &mut Page, wiring: &Wiring, address: SocketAddr) {
    let report = timeout(PATIENCE, inspect(&*wiring.network(), address, 1)).await;
    let report = report.ok().and_then(Result::ok);
    let serving = report.as_ref().is_some_and(|report| report.view.is_serving(report.id));
    page.add("glockworks_master_serving", u8::from(serving), "0 for a standby, or without etcd.");
    let Some(MasterReport { view, counters, shards, locks, members_heard, .. }) = report else {
        return;
    };
    let rebuilding = shards.iter().filter(|shard| !shard.awaited.is_empty()).count();
    let longest = locks.iter().flat_map(|lock| &lock.waiters).map(|waiter| waiter.age).max();
    let unheard = view.live().filter(|(member, _)| !members_heard.contains(member)).count();
    add! { page, "glockworks_master_",
        "shards" shards.len(), "Its share of the 64 shards.";
        "shards_rebuilding" rebuilding, "Its shards that grant nothing yet.";
        "locks" counters.locks, "Locks that some node holds.";
        "holdings" counters.holdings, "Pairs of a lock and a holder. Its memory grows with these.";
        "contended_locks" counters.contended_locks, "Locks that have waiters.";
        "record_waiters" counters.record_waiters, "Programs waiting for an fcntl or flock lock.";
        "longest_wait_seconds" longest.unwrap_or_default().as_secs_f64(), "Its oldest request.";
        "unheard_members" unheard, "Live members that it cannot hear.";
        "requests_total" counters.requests, "Requests for locks.";
        "grants_total" counters.grants, "Locks granted.";
        "callbacks_total" counters.callbacks, "Holders asked to give way.";
        "cancels_total" counters.cancels, "Requests withdrawn from a queue.";
        "turned_hot_total" counters.turned_hot, "Inodes given to a host.";
        "shed_requests_total" counters.shed_requests, "Requests for idle locks back, to save memory.";
    }
    cluster(page, &view);
}

fn cluster(page: &mut Page, view: &View) {
    add! { page, "glockworks_view_",
        "epoch" view.epoch, "Rises with each change of the view.";
        "live_members" view.live().count(), "Nodes and lock clients that are in.";
        "dead_members" view.dead().count(), "Members that are being fenced.";
        "serving_masters" view.serving().count(), "Masters that have shards.";
    }
    let mut fencing = page.family("glockworks_view_fencing", "1 for each node being fenced.");
    for node in view.dead().map(|(_, entry)| &entry.name).collect::<BTreeSet<_>>() {
        fencing.add(&[("node", node)], 1);
    }
}

pub async fn node(page: &mut Page, observer: &Observer, wiring: &Wiring) {
    let (totals, summary) = (observer.totals(), observer.summary());
    add! { page, "glockworks_node_",
        "member" u8::from(summary.is_some()), "0 while it is joining, or joining again.";
        "incarnations_total" totals.incarnations, "Joins. Each after the first follows a fencing.";
        "late_renewals_total" totals.late_renewals, "Times that its lease ran out and came back.";
        "calls_in_progress" totals.calls_in_progress, "Programs' calls that are waiting.";
        "failed_calls_total" totals.failed_calls, "Calls that it answered with EIO.";
        "read_bytes_total" totals.load.read_bytes, "Bytes that its kernel has asked to read.";
        "written_bytes_total" totals.load.written_bytes, "Bytes that its kernel has written.";
        "calls_to_hosts_total" totals.calls_to_hosts, "Work sent to the hosts of hot inodes.";
        "calls_hosted_total" totals.calls_hosted, "Work done for other nodes.";
        "commits_total" glockworks_fs::commits(), "Records of its journal that it has made durable.";
        "proc_reads_total" glockworks_machine::linux::procfs::looks(), "Looks at its callers, and at itself, in /proc.";
        "reads_from_peers_total" totals.reads_from_peers, "Reads that another node's memory served.";
    }
    let mut calls = BTreeMap::<_, u64>::new();
    for (operation, count) in (0..).zip(&totals.calls) {
        *calls.entry(glockworks_mount::operation_name(operation)).or_default() += count;
    }
    let mut family = page.family("glockworks_node_calls_total", "Calls from the kernel.");
    for (operation, count) in calls {
        family.add(&[("operation", operation)], count);
    }
    programs(page, &observer.programs());
    for (name, waits, help) in [
        ("lock", totals.lock_waits, "Waits for locks that were not cached, or not free."),
        ("host", totals.host_waits, "Waits for the answers of hosts, and of other nodes."),
    ] {
        let name = format!("glockworks_node_{name}_wait_seconds");
        page.histogram(&name, Histogram::BOUNDS, (&waits.counts[..], waits.sum), help);
    }
    let (reads, writes) = waits_for_store();
    disk_waits(
        page,
        "glockworks_node_read_wait_seconds",
        reads,
        "Waits for a block store's reads.",
    );
    disk_waits(page, "glockworks_node_write_wait_seconds", writes, "Waits for its other requests.");

    let Some(Summary { lease_left, disk_silent_for, longest_wait, locks, is_elder, .. }) = summary
    else {
        return;
    };
    add! { page, "glockworks_node_",
        "lease_left_seconds" lease_left.as_secs_f64(), "At 0 it answers no calls.";
        "disk_silent_seconds" disk_silent_for.as_secs_f64(), "Its oldest request to the disk.";
        "longest_wait_seconds" longest_wait.as_secs_f64(), "Its oldest wait for a lock or a host.";
        "cached_locks" locks.cached_locks, "Locks that it has.";
        "lock_acquires_total" locks.acquires, "Uses of locks.";
        "lock_cache_hits_total" locks.cache_hits, "Uses that did not wait.";
        "lock_demotes_total" locks.demotes, "Locks given up, wholly or in part.";
        "lock_timeouts_total" locks.timeouts, "Waits that ran out of time.";
    }
    // One node is enough to read every slot's counters.
    let usage =
        async { anyhow::Ok(glockworks_fs::read_usage(&*wiring.reach_disk().await?).await?) };
    if is_elder && let Ok(Ok(usage)) = timeout(PATIENCE, usage).await {
        add! { page, "glockworks_volume_",
            "bytes" usage.total_bytes, "Room for data.";
            "free_bytes" usage.free_bytes, "Room left.";
            "inodes" usage.total_inodes, "Room for files.";
            "free_inodes" usage.free_inodes, "Room left for files.";
        }
    }
}

fn programs(page: &mut Page, programs: &Programs) {
    let mut add = |name: &str, help, count: fn(&Load) -> u64| {
        let mut family = page.family(name, help);
        for (program, load) in &programs.0 {
            family.add(
                &[("user", &program.user.to_string()), ("program", &program.command)],
                count(load),
            );
        }
    };
    if !programs.0.is_empty() {
        add("glockworks_program_calls_total", "Calls that reached the node.", |it| it.calls);
        add("glockworks_program_read_bytes_total", "Bytes asked for.", |it| it.read_bytes);
        add("glockworks_program_written_bytes_total", "Bytes written.", |it| it.written_bytes);
    }
}
