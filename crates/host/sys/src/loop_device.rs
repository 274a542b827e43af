//! Loop devices, which show a file as a block device.

use linux_raw_sys::loop_device::{
    LO_FLAGS_AUTOCLEAR, LO_FLAGS_DIRECT_IO, LOOP_CONFIGURE, LOOP_CTL_ADD, LOOP_CTL_GET_FREE, LOOP_CTL_REMOVE,
    LOOP_SET_CAPACITY, loop_config,
};
use rustix::io::Errno;
use rustix::ioctl::{Getter, NoArg, Setter, ioctl, opcode};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

/// The path of a loop device.
pub fn path(number: u32) -> String {
    format!("/dev/loop{number}")
}

/// The numbers that volumes keep on every host. No other program's search for a free device comes this far.
pub const LASTING: Range<u32> = 1 << 12..1 << 16;

/// How long the last user of a lasting device may take to release it.
const RELEASE_WAIT: Duration = Duration::from_secs(10);
const REMOVAL_WAIT: Duration = Duration::from_secs(2);
const RELEASE_POLL: Duration = Duration::from_millis(2);

/// The number of the loop device that has this device number.
pub fn number(device: u64) -> Option<u32> {
    let entry = format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    std::fs::read_link(entry).ok()?.file_name()?.to_str()?.strip_prefix("loop")?.parse().ok()
}

fn control(request: u32, number: i64) -> io::Result<u32> {
    let control = File::open("/dev/loop-control")?;
    // SAFETY: the requests of this device take a number or nothing.
    u32::try_from(unsafe { libc::ioctl(control.as_raw_fd(), request.into(), number) })
        .map_err(|_| io::Error::last_os_error())
}

/// Makes a device unless it exists, and fails if it has a file or cannot be opened.
pub fn check_free(number: u32) -> io::Result<()> {
    let _ = control(LOOP_CTL_ADD, number.into());
    File::open(path(number))?;
    if std::fs::exists(format!("/sys/block/loop{number}/loop"))? { Err(Errno::BUSY.into()) } else { Ok(()) }
}

/// Attaches a free loop device to `file` until the device's last close, and returns it with its number. The kernel
/// keeps the first 63 bytes of `label`.
pub fn attach(file: &File, label: &str) -> io::Result<(File, u32)> {
    loop {
        let number = match control(LOOP_CTL_GET_FREE, 0)? {
            // Its volume may be between two mounts. The kernel makes the lowest device that it lacks.
            lasting if LASTING.contains(&lasting) => control(LOOP_CTL_ADD, -1)?,
            free => free,
        };
        match configure(file, label, number) {
            Err(error) if is_taken(&error) => {}
            attached => return attached,
        }
    }
}

/// Like [`attach`], but takes the device `number`, which is among the [`LASTING`] ones, if it can be had.
pub fn attach_lasting(file: &File, label: &str, number: u32) -> io::Result<(File, u32)> {
    let (began, mut is_new) = (Instant::now(), false);
    loop {
        is_new |= control(LOOP_CTL_ADD, number.into()).is_ok();
        match configure(file, label, number) {
            Ok(attached) => {
                if is_new {
                    remove_unused(number);
                }
                return Ok(attached);
            }
            // Another mount may be removing it. But a `/dev` that the kernel does not keep never shows it.
            Err(error) if error.kind() == io::ErrorKind::NotFound && began.elapsed() < REMOVAL_WAIT => {}
            Err(error) if is_taken(&error) && began.elapsed() < RELEASE_WAIT => {}
            Err(_) => return attach(file, label),
        }
        std::thread::sleep(RELEASE_POLL);
    }
}

/// Removes a few of the other lasting devices, so that they do not pile up. The kernel keeps any that is open or has a file.
fn remove_unused(own: u32) {
    let names = std::fs::read_dir("/sys/block").into_iter().flatten().flatten().map(|it| it.file_name());
    let numbers = names.filter_map(|it| it.to_str()?.strip_prefix("loop")?.parse().ok());
    let others = numbers.filter(|it| LASTING.contains(it) && *it != own);
    others.filter(|it| control(LOOP_CTL_REMOVE, (*it).into()).is_ok()).take(2).for_each(drop);
}

/// Whether the error means that another process has the device.
fn is_taken(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::BUSY | Errno::NXIO))
}

fn configure(file: &File, label: &str, number: u32) -> io::Result<(File, u32)> {
    // Older kernels, such as 6.12, take the size that they have cached, and that of a FUSE file is zero until someone asks.
    file.metadata()?;
    // SAFETY: the struct consists of integers.
    let mut config: loop_config = unsafe { std::mem::zeroed() };
    config.fd = file.as_raw_fd().cast_unsigned();
    // Only with direct I/O does the device have more than one request in flight.
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR as u32 | LO_FLAGS_DIRECT_IO as u32;
    config.info.lo_file_name.iter_mut().zip(label.bytes()).for_each(|(place, byte)| *place = byte);
    let device = File::options().read(true).write(true).open(path(number))?;
    // SAFETY: this request reads one `loop_config`, and writes nothing.
    unsafe { ioctl(&device, Setter::<LOOP_CONFIGURE, loop_config>::new(config)) }?;
    Ok((device, number))
}

/// The disk's sequence number. A loop device gets a new one for each file, and the kernel never reuses one.
pub fn sequence(device: &File) -> io::Result<u64> {
    // SAFETY: this is BLKGETDISKSEQ, which writes one `u64`.
    Ok(unsafe { ioctl(device, Getter::<{ opcode::read::<u64>(0x12, 128) }, u64>::new()) }?)
}

/// Makes the device take its file's present size, and drops the blocks that are cached and unused.
pub fn reload(device: &File) -> io::Result<()> {
    // SAFETY: these requests take no argument. The second is BLKFLSBUF.
    unsafe {
        ioctl(device, NoArg::<LOOP_SET_CAPACITY>::new())?;
        Ok(ioctl(device, NoArg::<{ opcode::none(0x12, 97) }>::new())?)
    }
}

/// Makes writers wait while this much of what they have written to the device is only in memory. The bound outlasts the
/// device's file, until `None` lifts it.
pub fn bound_dirty_bytes(number: u32, bytes: Option<u64>) -> io::Result<()> {
    let set = |name: &str, value: u64| std::fs::write(format!("/sys/block/loop{number}/bdi/{name}"), value.to_string());
    bytes.map_or_else(|| set("max_ratio", 100), |bytes| set("max_bytes", bytes))?;
    set("strict_limit", bytes.is_some().into())
}
