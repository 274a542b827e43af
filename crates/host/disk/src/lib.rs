//! The durable store behind a storage blade.
//!
//! All of a blade's replicas share one file of 4 KiB blocks, so that one `fdatasync` serves every flush that is
//! waiting.
//!
//! ```text
//! | anchor | anchor | journal (16 MiB) | slots: page images, index leaves, retry tables, pedigrees and the root ... |
//! ```
//!
//! A commit writes its page images to free slots, and adds a record to the *journal*. A *checkpoint* writes the changed
//! index leaves, the changed retry tables and a new *root* to free slots, and then points an *anchor* (a superblock) at
//! that root. The slots that were replaced are reused only after that, so nothing that recovery needs is ever
//! overwritten.
//!
//! A second file, the *seal*, records how much of the journal has been synced, and the blade's stamp. Recovery uses it to tell damage to
//! synced blocks from a write that a crash tore. A block that the disk cannot write is replaced by a *spare*, which is
//! a small file of its own.
//!
//! A replica can be *cloned*. The two then share their slots until either is changed.
//!
//! What format 3 added has numbered fields: the pedigrees, a section of the root, and a kind of change in the journal. More
//! metadata goes there and needs no new format, since a release refuses a store only if that uses a field which it lacks.

mod blob;
mod block;
mod checkpoint;
pub mod fake;
mod families;
mod index;
mod journal;
mod leaf_map;
mod medium;
mod metadata;
mod migrate;
mod missed;
mod pedigrees;
mod recover;
mod seal;
mod space;
mod spares;
mod store;

pub use medium::{FileMedium, Medium};
pub use store::{DiskPages, DiskStore, Limits};

/// The layout that this release writes, and the newest that it reads.
pub const FORMAT_VERSION: u32 = 3;

/// Reads a value with numbered fields, which has passed its checksum.
fn numbered<T: for<'a> minicbor::Decode<'a, ()> + minicbor::Encode<()>>(bytes: &[u8]) -> Result<T, Error> {
    fatewire_wire::stored::decode(bytes).map_err(|_| Error::Newer)
}

/// Why a store does not open, or has stopped.
#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("{0}; repair the disk or make room on it, then start the blade again")]
    Io(#[from] std::io::Error),
    #[error("it has format {0}, and this release reads up to format {FORMAT_VERSION}; run a newer release")]
    Version(u32),
    #[error("it uses a feature that this release lacks; run a newer release")]
    Newer,
    #[error(
        "a block of its anchors, root, journal, retry tables or pedigrees cannot be read, and its files are left as they are; repair \
         the disk, or move the files away if its volumes have other copies, then start the blade again"
    )]
    Damaged,
    #[error("it has reached its largest size, 16 TiB; delete or trim a volume")]
    Full,
    #[error("one commit's edits do not fit in the journal")]
    Oversized,
}
