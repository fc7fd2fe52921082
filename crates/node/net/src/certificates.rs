//! Certificates under an authority that every holder of the key can rebuild, so none is ever handed round.
//!
//! They are valid from 1970 to 4096: what they prove is the key, and a wrong clock must not part a group.

use crate::Key;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use std::io;

/// What comes before the seed in the PKCS#8 form of an Ed25519 key (RFC 8410, section 10.3).
const ED25519_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// What a program such as etcd needs to take part, as server and as client. Not `Debug`: it holds a secret.
#[derive(Clone)]
pub struct Certificates {
    pub authority_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

pub(crate) struct Identity {
    pub(crate) authority: Certificate,
    pub(crate) certificate: Certificate,
    pub(crate) key: KeyPair,
}

impl Key {
    /// Mints a fresh certificate for these host names and IP addresses.
    pub fn certificates(&self, hosts: impl IntoIterator<Item: AsRef<str>>) -> io::Result<Certificates> {
        let hosts = hosts.into_iter().map(|host| host.as_ref().to_owned()).collect();
        let identity = Identity::mint(self, hosts).map_err(io::Error::other)?;
        Ok(Certificates {
            authority_pem: identity.authority.pem(),
            certificate_pem: identity.certificate.pem(),
            key_pem: identity.key.serialize_pem(),
        })
    }
}

impl Identity {
    pub(crate) fn mint(job_key: &Key, hosts: Vec<String>) -> Result<Identity, rcgen::Error> {
        let mut authority = timeless("cutline job authority", Vec::new())?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, key_pair(job_key.derive("authority"))?)?;

        let mut node = timeless("cutline node", hosts)?;
        node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        node.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = key_pair(Key::generate().derive("node"))?;
        let certificate = node.signed_by(&key, &authority)?;
        Ok(Identity { authority: authority.as_ref().clone(), certificate, key })
    }
}

fn timeless(name: &str, hosts: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params.not_after = rcgen::date_time_ymd(4096, 1, 1);
    Ok(params)
}

fn key_pair(seed: [u8; 32]) -> Result<KeyPair, rcgen::Error> {
    KeyPair::try_from([ED25519_PREFIX, &seed].concat())
}
