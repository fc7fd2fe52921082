//! Asks a member whom it counts as members, when it has no quorum.
//!
//! An etcd that starts without a quorum answers no client. Its peer port, which newcomers ask the same, is open from the start.

use super::membership::{Seat, host_of};
use cutline_net::Certificates;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use rustls::{ClientConfig, RootCertStore};
use serde::Deserialize;
use std::error::Error;
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

const ANSWER_BYTES_MAX: u64 = 1 << 20;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[derive(Deserialize)]
struct Member {
    #[serde(rename = "peerURLs")]
    peer_urls: Vec<String>,
}

/// The peer URLs of the members, after the last change that the one in `seat` has applied.
pub(super) async fn call(pems: &Certificates, seat: &Seat) -> Result<Vec<String>> {
    let host = host_of(&seat.address);
    let socket = TcpStream::connect((host, seat.peer_port)).await?;
    let mut stream = connector(pems)?.connect(ServerName::try_from(host.to_owned())?, socket).await?;
    stream.write_all(b"GET /members HTTP/1.0\r\n\r\n").await?;
    // etcd may take seconds to hang up, so the answer ends where its JSON does.
    let (mut stream, mut answer) = (stream.take(ANSWER_BYTES_MAX), Vec::new());
    while stream.read_buf(&mut answer).await? > 0 {
        let body = answer.windows(4).position(|it| it == b"\r\n\r\n").map(|head| &answer[head..]);
        if let Some(members) = body.and_then(|body| serde_json::from_slice::<Vec<Member>>(body).ok()) {
            return Ok(members.into_iter().flat_map(|member| member.peer_urls).collect());
        }
    }
    Err("the answer is no list of members".into())
}

/// The network has chosen the process's ciphers by now.
fn connector(pems: &Certificates) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(pems.authority_pem.as_bytes())?)?;
    let provider = CryptoProvider::get_default().ok_or("no ciphers have been chosen")?.clone();
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(
            vec![CertificateDer::from_pem_slice(pems.certificate_pem.as_bytes())?],
            PrivateKeyDer::from_pem_slice(pems.key_pem.as_bytes())?,
        )?;
    Ok(Arc::new(config).into())
}
