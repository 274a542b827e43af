//! The options that choose a task's cap, which `run` and `resize` share.

use crate::units;
use anyhow::bail;
use fatewire_wire::cap::{CAP_BYTES_MIN, Cap, Share};

/// The budget of `--local auto` without `--stall`, and the range of `--stall`, in percent.
const STALL_DEFAULT: f64 = 5.0;
const STALL_MIN: f64 = 0.1;
const STALL_MAX: f64 = 90.0;

/// A lower floor counts as this one. A borrower cannot give back its pager and a few MiB to work in, so admission must count them.
const FLOOR_BYTES_MIN: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct CapArgs {
    /// The most memory that it may take on its machine, over all its processes and the pager. With `MIN..` it is
    /// guaranteed MIN, and borrows from its host's pool above that. With `auto` it borrows as little as keeps it within --stall
    #[arg(long, value_name = "SIZE|MIN..[MAX]|auto", value_parser = local)]
    pub local: Cap,
    /// With `--local auto`: the share of the time for which it may wait for its memory [default: 5%]
    #[arg(long, value_name = "PERCENT", value_parser = stall)]
    pub stall: Option<Share>,
}

impl CapArgs {
    pub fn cap(self) -> anyhow::Result<Cap> {
        match (self.local, self.stall) {
            (cap, None) => Ok(cap),
            (Cap::Auto(_), Some(budget)) => Ok(Cap::Auto(budget)),
            (Cap::Fixed(_), Some(_)) => bail!("--stall is the budget of `--local auto`, and a fixed cap has none"),
            (Cap::Pooled { .. }, Some(_)) => bail!("--stall is the budget of `--local auto`, and a range has none"),
        }
    }
}

pub fn local(text: &str) -> Result<Cap, String> {
    if text == "auto" {
        return Ok(Cap::Auto(Share::of(STALL_DEFAULT / 100.0)));
    }
    let Some((min, max)) = text.split_once("..") else {
        units::size(text).map_err(|advice| format!("{advice}, a range such as 64MiB..1GiB, or auto"))?;
        return program_size(text).map(Cap::Fixed);
    };
    if min.is_empty() || max.starts_with('.') {
        return Err("write a range with its floor and two dots, such as 64MiB.. or 64MiB..1GiB".into());
    }
    match (program_size(min)?, Some(max).filter(|max| !max.is_empty()).map(units::size).transpose()?) {
        (min, Some(max)) if max < min => Err("a range's maximum cannot be below its floor".into()),
        (min, Some(max)) if max <= min.max(FLOOR_BYTES_MIN) => Ok(Cap::Fixed(max)),
        (min, max) => Ok(Cap::Pooled { min: min.max(FLOOR_BYTES_MIN), max }),
    }
}

/// Parses an amount of memory for a program.
pub fn program_size(text: &str) -> Result<u64, String> {
    match units::size(text)? {
        ..CAP_BYTES_MIN => Err(format!("a program needs at least {}", units::show_size(CAP_BYTES_MIN))),
        bytes => Ok(bytes),
    }
}

/// Parses `--stall`. The percent sign is required, since a bare 0.5 could mean either half or half a percent.
pub fn stall(text: &str) -> Result<Share, String> {
    match text.strip_suffix('%').and_then(|number| number.trim().parse().ok()) {
        Some(percent @ STALL_MIN..=STALL_MAX) => Ok(Share::of(percent / 100.0)),
        _ => Err(format!("write a share from {STALL_MIN}% to {STALL_MAX}%, such as 5%")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_needs_a_floor_and_no_lower_maximum() {
        let min = 8 << 20;
        assert_eq!(local("8MiB.."), Ok(Cap::Pooled { min, max: None }));
        assert_eq!(local("8MiB..1.5GiB"), Ok(Cap::Pooled { min, max: Some(3 << 29) }));
        assert_eq!(local("8MiB..8MiB"), Ok(Cap::Fixed(min)));
        assert_eq!([local("1MiB.."), local("1MiB..2MiB")], [local("8MiB.."), local("2MiB")]);
        for (text, complaint) in [
            ("..8MiB", "with its floor"),
            ("8MiB...5G", "two dots"),
            ("8MiB..4MiB", "below its floor"),
            ("4KiB..", "at least"),
            ("8MiB..auto", "write a size"),
        ] {
            assert!(local(text).is_err_and(|error| error.contains(complaint)), "{text}");
        }
    }
}
