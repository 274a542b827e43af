//! A backup's folder.
//!
//! Each file in `fatewire-chunks` has up to 4 MiB of a volume, and is named after its SHA-256. The `manifest` lists them, and replacing
//! it is the one step that turns the last backup into the next. A chunk gets its name only once it is on disk, and is removed only if
//! the manifest on disk does not list it.

use super::gap::Gap;
use anyhow::{Context, bail, ensure};
use fatewire_control_state::inventory::Inventory;
use fatewire_wire::{RackId, stored};
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use rustix::fs::{Mode, OFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

const CHUNKS: &str = "fatewire-chunks";

/// How the name of a file begins while it is written.
const DRAFT: &str = ".tmp";

pub type Hash = ByteArray<SHA256_OUTPUT_LEN>;

/// The chunks of a volume that have any data, by their first pages.
pub type Chunks = BTreeMap<u64, Hash>;

pub fn hash(bytes: &[u8]) -> Hash {
    <[u8; _]>::try_from(digest(&SHA256, bytes).as_ref()).expect("that is the digest's length").into()
}

#[derive(Encode, Decode)]
#[cbor(map)]
pub struct Manifest {
    #[n(0)]
    pub id: u32,
    #[n(1)]
    pub unix_seconds: u64,
    #[n(2)]
    pub racks: Vec<SavedRack>,
    /// Stands for the secret of the cluster that was saved.
    #[n(3)]
    pub cluster: Hash,
}

#[derive(Encode, Decode)]
#[cbor(map)]
pub struct SavedRack {
    #[n(0)]
    pub rack: RackId,
    #[n(1)]
    pub inventory: Inventory,
    /// In the order of the inventory's volumes.
    #[n(2)]
    pub contents: Vec<Chunks>,
    /// The tenants of which some volumes could not be saved.
    #[cbor(n(1300), default)]
    pub gaps: Vec<Gap>,
}

/// A backup's folder, which is locked for as long as this lasts.
pub struct Archive {
    pub path: PathBuf,
    folder: File,
    /// The folder of chunks, if this is open for writing. Whoever owns the folder around it could replace that by a link.
    chunks: Option<File>,
}

impl Archive {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let folder = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        ensure!(folder.metadata()?.is_dir(), "{path:?} is not a folder");
        match folder.try_lock() {
            Err(fs::TryLockError::WouldBlock) => bail!("another backup or restore is using {path:?}; wait for that"),
            locked => locked.with_context(|| format!("cannot lock {path:?}"))?,
        }
        Ok(Self { path: path.canonicalize()?, folder, chunks: None })
    }

    /// Opens a folder that is missing, empty or a backup's. Only its owner can read what goes into it.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(|| format!("cannot make {path:?}"))?;
        let mut archive = Self::open(path)?;
        let is_unused = fs::read_dir(path)?.flatten().all(|entry| entry.file_name() == "lost+found");
        ensure!(
            is_unused || archive.path.join(CHUNKS).is_dir(),
            "{path:?} has files and is not a backup; name a new or empty folder"
        );
        archive.chunks = Some(private_folder(&archive.path.join(CHUNKS))?);
        private_folder(&archive.path.join("secrets"))?;
        private_folder(&archive.keys()).map(|_| archive)
    }

    /// A path to the very folder of chunks that was checked.
    fn own_chunks(&self) -> PathBuf {
        let chunks = self.chunks.as_ref().expect("only a backup writes");
        format!("/proc/self/fd/{}", chunks.as_raw_fd()).into()
    }

    /// Writes a file that only its owner can read, and gives it the name `path` once it is on disk.
    fn write(&self, path: &Path, bytes: &[u8]) -> std::io::Result<()> {
        let mut draft = tempfile::NamedTempFile::with_prefix_in(DRAFT, self.own_chunks())?;
        draft.as_file_mut().write_all(bytes)?;
        draft.as_file().sync_all()?;
        Ok(draft.persist(path).map(drop)?)
    }

    /// The keys of the services' environments.
    pub fn keys(&self) -> PathBuf {
        self.path.join("secrets/environments")
    }

    fn chunk(&self, hash: &Hash) -> PathBuf {
        self.path.join(CHUNKS).join(hex::encode(**hash))
    }

    /// Stores a chunk, unless a sound copy is there. Returns its hash, and whether it was written.
    pub fn put(&self, chunk: &[u8]) -> anyhow::Result<(Hash, bool)> {
        let hash = hash(chunk);
        let path = self.own_chunks().join(hex::encode(*hash));
        let is_new = !fs::read(&path).is_ok_and(|found| found == chunk);
        if is_new {
            self.write(&path, chunk).with_context(|| format!("cannot write {:?}", self.chunk(&hash)))?;
        }
        Ok((hash, is_new))
    }

    pub fn get(&self, expected: &Hash) -> anyhow::Result<Vec<u8>> {
        let path = self.chunk(expected);
        let chunk = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
        ensure!(hash(&chunk) == *expected, "{path:?} fails its checksum");
        Ok(chunk)
    }

    /// Makes `manifest` the backup, once all that it lists is durable.
    pub fn commit(&self, manifest: &Manifest) -> anyhow::Result<()> {
        let (bytes, path) = (stored::encode(manifest), self.manifest_path());
        let replace = || {
            self.sync()?;
            self.write(&path, &[&hash(&bytes)[..], &bytes].concat())
        };
        replace().with_context(|| format!("cannot write {path:?}"))?;
        self.keep_only(Some(manifest))
    }

    /// Puts the names of the folder and of all in it on disk. Some file systems ignore one of these calls.
    fn sync(&self) -> std::io::Result<()> {
        rustix::fs::syncfs(&self.folder)?;
        self.chunks.iter().chain([&self.folder]).try_for_each(File::sync_all)
    }

    /// Removes the drafts, and the chunks that the folder's `manifest` does not list.
    pub fn keep_only(&self, manifest: Option<&Manifest>) -> anyhow::Result<()> {
        self.sync().with_context(|| format!("cannot write {:?}", self.path))?;
        let listed = manifest.iter().flat_map(|it| &it.racks).flat_map(|rack| &rack.contents).flat_map(Chunks::values);
        let listed: BTreeSet<_> = listed.map(|hash| hex::encode(**hash)).collect();
        for entry in fs::read_dir(self.own_chunks())? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_chunk = hex::decode(&name).is_ok_and(|it| it.len() == SHA256_OUTPUT_LEN);
            if (is_chunk || name.starts_with(DRAFT)) && !listed.contains(&name) && entry.file_type()?.is_file() {
                let failure = || format!("cannot remove {:?}", self.path.join(CHUNKS).join(&name));
                fs::remove_file(entry.path()).with_context(failure)?;
            }
        }
        Ok(())
    }

    pub fn manifest_path(&self) -> PathBuf {
        self.path.join("manifest")
    }

    /// Only a folder that has no manifest gives `None`.
    pub fn manifest(&self) -> anyhow::Result<Option<Manifest>> {
        let path = self.manifest_path();
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| format!("cannot read {path:?}"))?,
        };
        let body = bytes.split_first_chunk().filter(|(sum, body)| **sum == *hash(body));
        let (_, body) = body.with_context(|| format!("the backup is damaged: {path:?} fails its checksum"))?;
        stored::decode(body).map(Some).with_context(|| format!("cannot read {path:?}"))
    }
}

/// Opens a folder that is the caller's alone, and makes it if need be.
fn private_folder(path: &Path) -> anyhow::Result<File> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made.with_context(|| format!("cannot make {path:?}"))?,
    }
    ensure!(!path.is_symlink(), "{path:?} is a link; move the whole backup instead, or name a new or empty folder");
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder =
        File::from(rustix::fs::open(path, flags, Mode::empty()).with_context(|| format!("cannot open {path:?}"))?);
    let found = folder.metadata()?;
    // A shared disk may know the caller by another id, which a new file shows.
    let is_own = found.uid() == rustix::process::geteuid().as_raw()
        || tempfile::tempfile_in(path).and_then(|it| it.metadata()).is_ok_and(|new| new.uid() == found.uid());
    ensure!(is_own, "{path:?} belongs to another user; take it over with `chown -R`, or name a new or empty folder");
    if found.mode() & 0o077 != 0 {
        // Some disks accept the call and ignore it.
        let changed = folder.set_permissions(Permissions::from_mode(0o700));
        ensure!(
            folder.metadata()?.mode() & 0o077 == 0,
            "others could read {path:?}, and its mode cannot be changed{}; mount its disk for its owner alone, as with \
             `-o umask=077`, or name a folder elsewhere",
            changed.err().map(|why| format!(" ({why})")).unwrap_or_default()
        );
    }
    Ok(folder)
}
