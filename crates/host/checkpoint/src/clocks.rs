//! Advances the clocks in an image. CRIU would let them go on where they stopped, and the program's leases would last too long.

use crate::criu::MAGIC_BYTES;
use anyhow::Context;
use prost::Message;
use std::time::Duration;

/// The name of the image's file.
pub const FILE: &str = "timens-0.img";

#[derive(Message)]
struct Clocks {
    #[prost(message, required, tag = "1")]
    monotonic: Time,
    #[prost(message, required, tag = "2")]
    boot: Time,
}

#[derive(Message)]
struct Time {
    #[prost(uint64, required, tag = "1")]
    seconds: u64,
    #[prost(uint32, required, tag = "2")]
    nanos: u32,
}

pub fn advanced(file: &[u8], by: Duration) -> anyhow::Result<Vec<u8>> {
    let mut clocks = Clocks::decode(file.get(MAGIC_BYTES + size_of::<u32>()..).context("its clocks are missing")?)?;
    for time in [&mut clocks.monotonic, &mut clocks.boot] {
        let later = Duration::new(time.seconds, time.nanos) + by;
        *time = Time { seconds: later.as_secs(), nanos: later.subsec_nanos() };
    }
    let entry = clocks.encode_to_vec();
    Ok([&file[..MAGIC_BYTES], &u32::try_from(entry.len())?.to_le_bytes(), &entry].concat())
}
