//! Parses and prints sizes, durations and rates in the forms that people write. The parsers fit clap's `value_parser`.

use bytesize::ByteSize;
use std::time::Duration;

/// The largest size, far beyond any rack and small enough that sums of sizes cannot overflow.
const SIZE_MAX: u64 = 1 << 56;

/// Parses a size such as `4096`, `256MiB`, `1.5G` or `6 TB` into bytes. A lone letter is a binary unit, as with `dd`
/// and `qemu-img`.
pub fn size(text: &str) -> Result<u64, String> {
    let lone_letter = text.ends_with(|letter: char| "KMGTP".contains(letter.to_ascii_uppercase()));
    match format!("{text}{}", if lone_letter { "iB" } else { "" }).parse() {
        Ok(ByteSize(bytes @ 1..=SIZE_MAX)) => Ok(bytes),
        Ok(_) => Err(format!("a size must be from 1 byte to {}", show_size(SIZE_MAX))),
        Err(_) => Err("write a size such as 4096, 256MiB or 1.5G".to_owned()),
    }
}

/// Parses a duration such as `50ms`, `2s` or `1h 30m`. A bare number is seconds.
pub fn time(text: &str) -> Result<Duration, String> {
    let bare = text.ends_with(|letter: char| letter.is_ascii_digit());
    humantime::parse_duration(&format!("{text}{}", if bare { "s" } else { "" }))
        .map_err(|_| "write a time such as 50ms, 2s or 10m".to_owned())
}

/// Parses a duration that must have a unit, unless it is zero. It is for options such as a latency, where a bare number
/// would be ambiguous.
pub fn time_with_unit(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text).map_err(|_| "write a number and its unit, such as 20us, 50ms or 2s".to_owned())
}

/// Parses a rate into bytes a second. It takes bits (`10Gbit/s`, `10Gbps`, `10Gb/s`) or a size (`500MB/s`, `1GiB`).
/// `unlimited` gives zero.
pub fn rate(text: &str) -> Result<u64, String> {
    if ["0", "unlimited", "none"].contains(&text) {
        return Ok(0);
    }
    let amount = ["/s", "ps"].iter().find_map(|ending| text.strip_suffix(ending)).unwrap_or(text);
    let bytes = match ["bits", "bit", "b"].iter().find_map(|ending| amount.strip_suffix(ending)) {
        // A bare `100mb` is refused as ambiguous: other options read it as bytes, but in a rate `b` usually means bits.
        Some(_) if amount == text && text.ends_with('b') => {
            return Err("write bit/s for bits, or B/s for bytes".to_owned());
        }
        Some(bits) => size(&format!("{bits}B")).map(|bits| bits.div_ceil(8)),
        None => size(amount),
    };
    bytes.map_err(|_| "write a rate such as 10Gbit/s or 500MB/s, or `unlimited`".to_owned())
}

/// Formats a size for people, such as `1.5 GiB`.
pub fn show_size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

/// Shows a count of bytes by which a wait judges progress, so that every change shows.
pub fn show_progress(bytes: u64) -> String {
    format!("{} ({bytes} bytes)", show_size(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_shows_beyond_a_tebibyte() {
        assert_ne!(show_progress(2 << 40), show_progress((2 << 40) + 4096));
    }

    #[test]
    fn sizes_read_as_people_write_them() {
        let good = [("4096", 4096), ("256MiB", 256 << 20), ("1.5G", 3 << 29), ("64k", 65536), ("2 MB", 2_000_000)];
        for (text, bytes) in good {
            assert_eq!(size(text), Ok(bytes), "{text}");
        }
        for text in ["", "0", "-1", "G", "1.5.5G", "ten", "12 parsecs", "99999999999999999999999", "NaN", "1e3"] {
            assert!(size(text).is_err(), "{text}");
        }
    }

    #[test]
    fn rates_read_as_people_write_them() {
        for text in ["8Gbit/s", "8 Gbps", "8Gb/s", "8gbit", "8000mbps", "1GB/s", "1GBps", "1000MB", "1000000000"] {
            assert_eq!(rate(text), Ok(1_000_000_000), "{text}");
        }
        assert_eq!(["1GiB/s", "1G", "unlimited"].map(rate), [Ok(1 << 30), Ok(1 << 30), Ok(0)]);
        for text in ["", "/s", "100mb", "-1Gbit", "fast", "1GB/h"] {
            assert!(rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn times_read_as_people_write_them() {
        for (text, millis) in [("50ms", 50), ("2", 2000), ("1.5s", 1500), ("1m 1s", 61_000)] {
            assert_eq!(time(text), Ok(Duration::from_millis(millis)), "{text}");
        }
        for text in ["", "-1s", "soon", "5 furlongs"] {
            assert!(time(text).is_err(), "{text}");
        }
    }
}
