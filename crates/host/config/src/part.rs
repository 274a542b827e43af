//! One part's entry in the description.

use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use serde::{Deserialize, Serialize};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

/// The longest name of a part or a host. Such a name is used as a file name and as a label in a certificate.
const NAME_BYTES_MAX: usize = 63;

/// A blade, a switch or a controller replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The part's name, which is unique across all racks.
    pub name: String,
    /// The kind of part.
    pub kind: PartKind,
    /// The part's rack. A controller replica serves every rack, and has zero here.
    pub rack: RackId,
    /// The host that the part runs on.
    pub host: String,
    /// The address at which the part listens. Any part except a controller replica may have port zero here, and then
    /// reports its real port when it joins.
    pub bind: SocketAddr,
    /// The address at which other parts reach this part's host.
    pub advertise: IpAddr,
    /// Where a controller replica serves the web page and metrics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<SocketAddr>,
    /// The bytes that a memory or storage blade can hold, or the limit on the sum of the caps on a processor blade.
    ///
    /// A processor blade with a capacity of zero accepts any cap that fits in its host's memory, whatever its other
    /// tasks have.
    pub capacity: u64,
    /// Whether a memory blade keeps its pages on the disk of its data folder.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_on_disk: bool,
    /// The part's data folder, if that is outside the cluster folder. See [`crate::Config::data_dir`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
}

impl Part {
    /// Describes the part with this kind and number in `rack`. It listens on any free loopback port.
    pub fn new(kind: PartKind, rack: RackId, number: usize, host: &str) -> Self {
        let name = match kind {
            PartKind::Processor => format!("r{rack}-proc{number}"),
            PartKind::Memory => format!("r{rack}-mem{number}"),
            PartKind::Storage => format!("r{rack}-disk{number}"),
            PartKind::Switch => format!("r{rack}-switch{number}"),
            PartKind::Controller => format!("ctl{number}"),
        };
        let (advertise, host) = (Ipv4Addr::LOCALHOST.into(), host.to_owned());
        let bind = SocketAddr::new(advertise, 0);
        Self { name, kind, rack, host, bind, advertise, http: None, capacity: 0, is_on_disk: false, data_dir: None }
    }

    /// Like [`Part::new`], or with `is_on_disk` the memory blade of this number that keeps its pages on a disk.
    pub fn with_medium(kind: PartKind, is_on_disk: bool, rack: RackId, number: usize, host: &str) -> Self {
        let usual = Self::new(kind, rack, number, host);
        if is_on_disk { Self { name: format!("r{rack}-memdisk{number}"), is_on_disk, ..usual } } else { usual }
    }

    /// The address at which other parts reach this one, once it listens on `port`.
    pub fn address(&self, port: u16) -> SocketAddr {
        SocketAddr::new(self.advertise, port)
    }
}

/// Checks the name of a part or a host.
pub fn check_name(name: &str) -> Result<(), String> {
    let plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter));
    if plain && name.len() <= NAME_BYTES_MAX && name.starts_with(|letter: char| letter.is_ascii_alphanumeric()) {
        return Ok(());
    }
    Err(format!("{name:?} is not a name: use 1 to {NAME_BYTES_MAX} letters, digits, `-`, `_` and `.`"))
}
