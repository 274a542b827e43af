//! Which kernel is running.

/// The kernel's release, such as `6.8.0-45-generic`.
pub fn release() -> String {
    rustix::system::uname().release().to_string_lossy().into_owned()
}

/// Whether the kernel has this major and minor version, or a later one.
pub fn is_at_least(wanted: (u32, u32)) -> bool {
    version(&release()).is_some_and(|version| version >= wanted)
}

fn version(release: &str) -> Option<(u32, u32)> {
    let mut numbers = release.split(|letter: char| !letter.is_ascii_digit()).map_while(|number| number.parse().ok());
    numbers.next().zip(numbers.next())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_release_is_read_as_numbers() {
        let versions = ["5.11.0", "6.8.0-45-generic", "4.19", ""].map(super::version);
        assert_eq!(versions, [Some((5, 11)), Some((6, 8)), Some((4, 19)), None]);
    }
}
