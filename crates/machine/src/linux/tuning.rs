//! Settings outside the protocol. A kernel or container that refuses one only runs less well.

/// Tells the kernel that dirty pages are cleaned through this process and its children, so that it
/// never makes their allocations wait for that cleaning.
#[expect(unsafe_code, reason = "there is no safe wrapper for this option")]
pub fn join_the_writeback_path() {
    const PR_SET_IO_FLUSHER: i32 = 57;
    // SAFETY: the option takes only numbers.
    if unsafe { libc::prctl(PR_SET_IO_FLUSHER, 1_u64, 0_u64, 0_u64, 0_u64) } != 0 {
        tracing::info!("without CAP_SYS_RESOURCE, a shortage of memory may stall this node");
    }
}

/// Bounds the time that a recall can take, too. Needs Linux 6.2.
pub fn limit_dirty_bytes(connection: u64, bytes: u64) {
    let path = super::mount_table::writeback_settings(connection).join("max_bytes");
    if let Err(error) = std::fs::write(&path, bytes.to_string()) {
        tracing::info!(?path, %error, "the kernel's own limit on dirty pages stays");
    }
}
