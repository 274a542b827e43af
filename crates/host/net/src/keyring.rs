//! Encrypts the environments of services, so that the controller's log and its copies hold none of their secrets.

use crate::credentials::{Authority, CredentialsError, Key, Purpose, load, save};
use fatewire_wire::service::Launch;
use fatewire_wire::{decode, encode};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use std::ffi::OsString;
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

    /// Moves the variables of a new service of `tenant` into [`Launch::sealed`].
    pub fn seal(&self, tenant: &str, launch: &mut Launch) {
        let variables: Vec<_> = launch.environment.extract_if(.., |(name, _)| !name.is_empty()).collect();
        let nonce: [u8; NONCE_LEN] = *Key::random().0.first_chunk().expect("a key is longer than a nonce");
        let mut text = encode(&variables);
        cipher(&self.present)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(tenant), &mut text)
            .expect("an environment is far below the cipher's limit");
        launch.sealed = [&nonce[..], &text].concat();
    }

    /// A digest by which two sets of variables can be compared.
    pub fn digest(variables: &[(OsString, OsString)]) -> Vec<u8> {
        ring::digest::digest(&ring::digest::SHA256, &encode(&variables)).as_ref().into()
    }

    /// Seals a service's variables under the present key, which every host of the cluster has.
    pub fn reseal(&self, tenant: &str, launch: &mut Launch) -> io::Result<()> {
        if !launch.sealed.is_empty() {
            launch.environment.extend(self.variables(tenant, launch)?);
        }
        self.seal(tenant, launch);
        Ok(())
    }

    /// The variables of a service of `tenant`, whether or not they are sealed.
    pub fn variables(&self, tenant: &str, launch: &Launch) -> io::Result<Vec<(OsString, OsString)>> {
        let Some((nonce, text)) = launch.sealed.split_first_chunk() else {
            return Ok(launch.variables().map(|(name, value)| (name.clone(), value.clone())).collect());
        };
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

    #[test]
    fn an_environment_opens_for_its_own_tenant_on_hosts_that_have_had_its_secret() {
        let hosts = tempfile::TempDir::new().unwrap();
        let keyring = |host: &str, authority| Keyring::open(&hosts.path().join(host), authority).unwrap();
        let (first, second) = (Authority::generate(), Authority::generate());
        let variables = vec![(OsString::from("TOKEN"), OsString::from("hunter2"))];
        let mut launch = Launch { environment: variables.clone(), ..Launch::default() };
        assert_eq!(keyring("a", &first).variables("ann", &launch).unwrap(), variables);

        keyring("a", &first).seal("ann", &mut launch);
        assert!(!encode(&launch).windows(5).any(|it| it == b"TOKEN" || it == b"hunte"));
        assert_eq!(keyring("b", &first).variables("ann", &launch).unwrap(), variables);
        assert_eq!(keyring("b", &second).variables("ann", &launch).unwrap(), variables);
        assert!(keyring("b", &second).variables("bob", &launch).is_err());
        assert!(keyring("c", &second).variables("ann", &launch).is_err());
    }
}
