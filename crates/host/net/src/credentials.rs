//! The keys with which parts, operators, tenants and tasks authenticate.
//!
//! Every key is derived from one secret, the [`Authority`], which only the cluster's hosts hold. A part can therefore
//! verify any caller without a table of keys, and the holder of a derived key cannot impersonate anyone else.

use fatewire_wire::pass::Pass;
use fatewire_wire::{Endpoint, Identity, PortId, RackId, TaskId, decode, encode};
use ring::hmac;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

/// Why credentials cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// The file cannot be read or written.
    #[error("cannot use the credentials in {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// The file does not hold credentials of the expected kind and version.
    #[error("{} does not hold credentials of this kind and version; make them again", .0.display())]
    Format(PathBuf),
}

/// A secret key. Its `Debug` output hides the bytes, so that they never reach a log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Key(pub [u8; 32]);

impl Key {
    pub fn random() -> Self {
        Self(ring::rand::generate(&ring::rand::SystemRandom::new()).expect("the kernel has randomness").expose())
    }

    /// Derives a key that proves knowledge of this one, and is valid only for `purpose`.
    pub fn derive(&self, purpose: &Purpose<'_>) -> Self {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), &encode(purpose));
        Self(tag.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// Whether `proof` is [`Key::derive`]'s result, compared in constant time.
    pub fn derives(&self, purpose: &Purpose<'_>, proof: &Self) -> bool {
        hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), &encode(purpose), &proof.0).is_ok()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

/// Every purpose for which a key is derived. Having them in one enum ensures that no two have the same encoding.
#[derive(Serialize)]
pub(crate) enum Purpose<'a> {
    Tls,
    Holder(&'a Identity),
    Task(RackId, TaskId),
    Token,
    Listener(&'a [u8]),
    Dialler(&'a [u8]),
    ViewingToken,
    Environments,
    Records { from_dialler: bool },
    PageKeys { from_dialler: bool },
    Period(u64),
}

/// The public half of the TLS key that all parts of the cluster present.
pub(crate) type PublicKey = [u8; 32];

/// A cluster's root secret, which every host has a copy of. Its holder can create any credentials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Authority {
    secret: Key,
    public: PublicKey,
}

impl Authority {
    const LABEL: &str = "fatewire-authority-1";

    /// Generates the secret for a new cluster.
    pub fn generate() -> Self {
        let secret = Key::random();
        let pair = Ed25519KeyPair::from_seed_unchecked(&secret.derive(&Purpose::Tls).0).expect("any seed will do");
        Self { secret, public: pair.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes") }
    }

    /// Atomically writes the secret to a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), CredentialsError> {
        save(path, Self::LABEL, self)
    }

    /// Reads what [`Authority::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        load(path, Self::LABEL)
    }

    /// Returns the credentials of the part called `name`. Only a part's credentials can accept links.
    pub fn part(&self, name: &str) -> Credentials {
        Credentials { authority: Some(self.clone()), ..self.grant(Identity::Part(name.into())) }
    }

    /// The operator's credentials.
    pub fn operator(&self) -> Credentials {
        self.grant(Identity::Operator)
    }

    /// A tenant's credentials on these terms.
    pub fn holder(&self, name: &str, pass: Pass) -> Credentials {
        if pass == Pass::Issued(0) { self.tenant(name) } else { self.grant(Identity::Holder(name.into(), pass.into())) }
    }

    /// The credentials of a tenant that has had none revoked.
    pub fn tenant(&self, name: &str) -> Credentials {
        self.grant(Identity::Tenant(name.into()))
    }

    /// A ticket for the ports of one task.
    pub fn ticket(&self, rack: RackId, task: TaskId) -> Ticket {
        Ticket { rack, task, key: self.secret.derive(&Purpose::Task(rack, task)), public: self.public, relay: None }
    }

    /// A number that tells `rack` from every other rack, also of other clusters. It is no secret.
    pub fn home(&self, rack: RackId) -> u64 {
        u64::from_le_bytes(*self.public.first_chunk().expect("a key is longer")) ^ u64::from(rack.0)
    }

    /// Verifies a [`Credentials::token`], and returns the identity of its holder if it is genuine.
    pub fn check_token(&self, token: &str) -> Option<Identity> {
        self.bearer(token, &Purpose::Token)
    }

    /// Verifies a [`Credentials::viewing_token`], and returns the identity of its holder if it is genuine.
    pub fn check_viewing_token(&self, token: &str) -> Option<Identity> {
        self.bearer(token, &Purpose::ViewingToken)
    }

    fn bearer(&self, token: &str, purpose: &Purpose<'_>) -> Option<Identity> {
        let (identity, proof) = decode(&hex::decode(token).ok()?).ok()?;
        self.key_of(&identity).derives(purpose, &proof).then_some(identity)
    }

    pub(crate) fn key_of(&self, identity: &Identity) -> Key {
        match identity {
            Identity::Port(rack, port) => self.ticket(*rack, port.task).port(port.index).key,
            _ => self.secret.derive(&Purpose::Holder(identity)),
        }
    }

    pub(crate) fn environment_key(&self) -> Key {
        self.secret.derive(&Purpose::Environments)
    }

    pub(crate) fn tls_seed(&self) -> Key {
        self.secret.derive(&Purpose::Tls)
    }

    fn grant(&self, identity: Identity) -> Credentials {
        Credentials { key: self.key_of(&identity), identity, public: self.public, authority: None }
    }
}

/// The keys with which a caller proves one identity, and verifies the cluster's parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    identity: Identity,
    pub(crate) key: Key,
    pub(crate) public: PublicKey,
    authority: Option<Authority>,
}

impl Credentials {
    const LABEL: &str = "fatewire-credentials-1";

    /// The cluster's public key, which is the same on all of its hosts.
    pub fn cluster_key(&self) -> [u8; 32] {
        self.public
    }

    /// Whom the holder acts as, unless the credentials have been revoked.
    pub fn identity(&self) -> Identity {
        self.identity.acts_as()
    }

    /// The identity that these credentials prove.
    pub fn claim(&self) -> &Identity {
        &self.identity
    }

    /// The cluster's secret, which only a part's credentials contain.
    pub fn authority(&self) -> Option<&Authority> {
        self.authority.as_ref()
    }

    /// Returns a bearer token for a processor blade's local socket. The token cannot be used to open a link.
    pub fn token(&self) -> String {
        self.token_for(&Purpose::Token)
    }

    /// Returns a bearer token for a browser. It allows only viewing, so a leaked token cannot start a task.
    pub fn viewing_token(&self) -> String {
        self.token_for(&Purpose::ViewingToken)
    }

    fn token_for(&self, purpose: &Purpose<'_>) -> String {
        hex::encode(encode(&(&self.identity, self.key.derive(purpose))))
    }

    /// Atomically writes the credentials to a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), CredentialsError> {
        save(path, Self::LABEL, self)
    }

    /// Reads what [`Credentials::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        load(path, Self::LABEL)
    }
}

/// The key that a processor blade gives a task, from which each of the task's ports derives its credentials for the
/// switch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ticket {
    rack: RackId,
    task: TaskId,
    key: Key,
    public: PublicKey,
    /// The processor blade's relay, if it has one.
    pub relay: Option<Endpoint>,
}

impl Ticket {
    /// Encodes the ticket, to send it to its task.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// Reads [`Ticket::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, fatewire_wire::Malformed> {
        decode(bytes)
    }

    /// The credentials of one of the task's ports.
    pub fn port(&self, index: u16) -> Credentials {
        let identity = Identity::Port(self.rack, PortId { task: self.task, index });
        let key = self.key.derive(&Purpose::Holder(&identity));
        Credentials { identity, key, public: self.public, authority: None }
    }
}

pub(crate) fn save(path: &Path, label: &str, value: &impl Serialize) -> Result<(), CredentialsError> {
    let write = || {
        // The temporary file is created with mode 0600, so the secret is never readable by others.
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        writeln!(file, "{label} {}", hex::encode(encode(value)))?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        fatewire_sys::folder::sync_parent(path)
    };
    write().map_err(|error| CredentialsError::File(path.into(), error))
}

pub(crate) fn load<T: DeserializeOwned>(path: &Path, label: &str) -> Result<T, CredentialsError> {
    let text = fs::read(path).map_err(|error| CredentialsError::File(path.into(), error))?;
    let parse = || decode(&hex::decode(text.strip_prefix(label.as_bytes())?.trim_ascii()).ok()?).ok();
    parse().ok_or_else(|| CredentialsError::Format(path.into()))
}
