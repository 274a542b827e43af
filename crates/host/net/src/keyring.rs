//! Encrypts the environments and arguments of services, so that the controller's log and its copies hold none of their secrets.

use crate::credentials::{Authority, CredentialsError, Key, Purpose, load, save};
use fatewire_wire::processor::Digest;
use fatewire_wire::service::{Launch, Secrets};
use fatewire_wire::{decode, encode};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use std::path::Path;
use std::{fs, io};

const LABEL: &str = "fatewire-environment-key-1";

/// The keys that a host has derived from the cluster's secret and from those before it, so that a service outlives the
/// replacement of that secret.
#[derive(Clone, Debug)]
pub struct Keyring {
    present: Key,
    all: Vec<Key>,
}

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("the key has the cipher's length"))
}

fn add(folder: &Path, key: &Key) -> Result<(), CredentialsError> {
    let path = folder.join(hex::encode(&key.derive(&Purpose::Token).0[..8]));
    if load::<Key>(&path, LABEL).is_ok_and(|found| found.0 == key.0) { Ok(()) } else { save(&path, LABEL, key) }
}

impl Keyring {
    /// A keyring with only the key of `authority`.
    pub fn new(authority: &Authority) -> Self {
        Self { present: authority.environment_key(), all: vec![authority.environment_key()] }
    }

    /// Adds the key of `authority` to `folder`, and reads all the keys in it.
    pub fn open(folder: &Path, authority: &Authority) -> Result<Self, CredentialsError> {
        fs::create_dir_all(folder).map_err(|error| CredentialsError::File(folder.to_owned(), error))?;
        add(folder, &authority.environment_key())?;
        Self::read(folder, authority)
    }

    /// Adds all its keys to another folder.
    pub fn copy_to(&self, folder: &Path) -> Result<(), CredentialsError> {
        self.all.iter().try_for_each(|key| add(folder, key))
    }

    /// A keyring that opens environments with the keys in `folder`, and seals them with that of `authority`.
    pub fn read(folder: &Path, authority: &Authority) -> Result<Self, CredentialsError> {
        let (failed, present) = (|error| CredentialsError::File(folder.to_owned(), error), authority.environment_key());
        // Another processor blade of this host may have a temporary file here.
        let all = fs::read_dir(folder).map_err(failed)?.filter_map(|file| load(&file.ok()?.path(), LABEL).ok());
        Ok(Self { present, all: all.collect() })
    }

    /// Moves the secrets of a new service of `tenant` into [`Launch::sealed`].
    pub fn seal(&self, tenant: &str, launch: &mut Launch) {
        launch.sealed = self.encrypt(tenant, &launch.take_secrets());
    }

    /// What [`Launch::sealed`] holds for these secrets.
    pub fn encrypt(&self, tenant: &str, secrets: &Secrets) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = *Key::random().0.first_chunk().expect("a key is longer than a nonce");
        let mut text = encode(secrets);
        cipher(&self.present)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(tenant), &mut text)
            .expect("an environment is far below the cipher's limit");
        [&nonce[..], &text].concat()
    }

    /// A digest by which the secrets of two launches that are not sealed can be compared.
    pub fn digest(mut launch: Launch, covers_checks: bool) -> Digest {
        let checks = launch.declared().filter(|_| covers_checks).map(|it| (it.ready.clone(), it.before_stop.clone()));
        let Secrets { variables, arguments, .. } = launch.take_secrets();
        let hash = ring::digest::digest(&ring::digest::SHA256, &encode(&(variables, arguments, checks)));
        Digest { covers_checks, hash: hash.as_ref().into() }
    }

    /// Seals a service's secrets under the present key, which every host of the cluster has.
    pub fn reseal(&self, tenant: &str, launch: &mut Launch) -> io::Result<()> {
        *launch = self.unseal(tenant, launch)?;
        self.seal(tenant, launch);
        Ok(())
    }

    /// The launch of a service of `tenant`, with all its secrets in their places.
    pub fn unseal(&self, tenant: &str, launch: &Launch) -> io::Result<Launch> {
        let mut plain = Launch { sealed: Vec::new(), sealed_variables: Vec::new(), ..launch.clone() };
        plain.environment.extend(self.decrypt::<Vec<_>>(tenant, &launch.sealed_variables)?);
        if !launch.sealed.is_empty() {
            plain.put_back(self.decrypt(tenant, &launch.sealed)?);
        }
        Ok(plain)
    }

    fn decrypt<T: Default + DeserializeOwned>(&self, tenant: &str, sealed: &[u8]) -> io::Result<T> {
        let Some((nonce, text)) = sealed.split_first_chunk() else { return Ok(T::default()) };
        let open = |key| {
            let (nonce, mut text) = (Nonce::assume_unique_for_key(*nonce), text.to_vec());
            decode(cipher(key).open_in_place(nonce, Aad::from(tenant), &mut text).ok()?).ok()
        };
        self.all.iter().find_map(open).ok_or_else(|| {
            io::Error::other(
                "its environment was encrypted under an earlier secret, which this host lacks; copy \
                 `secrets/environments` from another host and restart this processor blade, or detach the task again",
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::service::{Declared, Membership, Program, Workload};

    #[test]
    fn an_environment_opens_for_its_own_tenant_on_hosts_that_have_had_its_secret() {
        let hosts = tempfile::TempDir::new().unwrap();
        let keyring = |host: &str, authority| Keyring::open(&hosts.path().join(host), authority).unwrap();
        let (first, second) = (Authority::generate(), Authority::generate());
        let words = |text: &str| text.split(' ').map(String::from).collect();
        let declared = Declared { ready: words("ping sword1"), before_stop: words("save -a sword2"), ..<_>::default() };
        let (command, declared) = (vec!["serve".into(), "swordfish".into()], Some(declared.into()));
        let program = Program { command, declared, ..Program::default() };
        let workload = Workload::Run(Membership::default(), program);
        let plain = Launch { workload, environment: vec![("TOKEN".into(), "hunter2".into())], ..Launch::default() };
        let mut launch = plain.clone();
        assert_eq!(keyring("a", &first).unseal("ann", &launch).unwrap(), plain);

        keyring("a", &first).seal("ann", &mut launch);
        assert!(!encode(&launch).windows(5).any(|it| it == b"TOKEN" || it == b"hunte" || it == b"sword"));
        assert_eq!(keyring("b", &first).unseal("ann", &launch).unwrap(), plain);
        assert_eq!(keyring("b", &second).unseal("ann", &launch).unwrap(), plain);
        assert!(keyring("b", &second).unseal("bob", &launch).is_err());
        assert!(keyring("c", &second).unseal("ann", &launch).is_err());
    }
}
