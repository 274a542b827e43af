//! What a server offers.

use fatewire_wire::command::Attachment;

/// A region or a volume, under the name that clients ask for.
#[derive(Clone, Debug)]
pub struct Export {
    /// The name.
    pub name: String,
    /// The task's mapping of it.
    pub attachment: Attachment,
    /// The core of its pipeline, if it has only one, and that runs on this host.
    pub core: Option<usize>,
}

/// A server's exports.
#[derive(Clone, Debug)]
pub struct Catalog {
    /// The exports.
    pub exports: Vec<Export>,
    /// Anyone may connect, so the names are the only keys: none is listed, and there is no default export.
    pub secret: bool,
}

impl Catalog {
    /// The index of the export that a client means by `name`. The empty name means the first.
    pub(crate) fn find(&self, name: &[u8]) -> Option<usize> {
        self.exports.iter().position(|export| export.name.as_bytes() == name || (name.is_empty() && !self.secret))
    }
}
