//! System V semaphores.

/// Whether a process of this process id namespace was the last to change any. The kernel gives zero for the id of another.
pub fn is_any_ours() -> bool {
    let table = std::fs::read_to_string("/proc/sysvipc/sem").unwrap_or_default();
    let id_and_size = |line: &str| {
        let mut fields = line.split_whitespace().map(|it| it.parse::<i32>().ok());
        fields.nth(1)?.zip(fields.nth(1)?)
    };
    // SAFETY: `GETPID` takes no further argument, and touches no memory.
    let last_user = |set, index| unsafe { libc::semctl(set, index, libc::GETPID) };
    table.lines().filter_map(id_and_size).any(|(set, size)| (0..size).any(|index| last_user(set, index) > 0))
}
