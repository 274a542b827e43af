//! Tests of credentials in files, and of bearer tokens.

use fatewire_net::{Authority, Credentials, CredentialsError};
use fatewire_wire::Identity;
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[test]
fn files_are_private_and_name_their_kind() {
    let folder = tempfile::tempdir().unwrap();
    let (secret, tenant) = (folder.path().join("secret"), folder.path().join("tenant"));
    let authority = Authority::generate();
    authority.save(&secret).unwrap();
    authority.tenant("a").save(&tenant).unwrap();
    for path in [&secret, &tenant] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let credentials = Credentials::load(&tenant).unwrap();
    assert!(credentials.authority().is_none());
    assert_eq!(Authority::load(&secret).unwrap().check_token(&credentials.token()), Some(Identity::Tenant("a".into())));
    assert!(matches!(Authority::load(&tenant), Err(CredentialsError::Format(_))));
    assert!(matches!(Credentials::load(&folder.path().join("absent")), Err(CredentialsError::File(..))));
}

#[test]
fn a_token_is_good_only_as_it_was_made() {
    let authority = Authority::generate();
    let token = authority.tenant("a").token();
    assert_eq!(Authority::generate().check_token(&token), None);
    for at in 0..token.len() {
        let mut changed = token.clone();
        changed.replace_range(at..=at, if &token[at..=at] == "1" { "2" } else { "1" });
        assert_eq!(authority.check_token(&changed), None);
        assert_eq!(authority.check_token(&token[..at]), None);
    }
}
