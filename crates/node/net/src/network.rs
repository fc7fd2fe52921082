//! Dialling and answering under the job's key.

use crate::certificates::Identity;
use crate::{Connection, Key, Listener, Purpose, Refusal, hello, runtime};
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig, version::TLS13};
use std::{error::Error, io, sync::Arc, time::Duration};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

/// Every node goes by this name in TLS: one is as good as another, wherever it is found.
const NODE_NAME: &str = "node.cutline.invalid";
/// A caller that asks for this name is held to the operator's key, and is shown a certificate under that.
const OPERATOR_NAME: &str = "operator.cutline.invalid";
const DIAL_PATIENCE: Duration = Duration::from_secs(5);

/// A node's means of reaching the others, and of being reached.
#[derive(Clone)]
pub struct Network {
    connector: TlsConnector,
    /// The name that it calls.
    name: &'static str,
    for_nodes: Arc<ServerConfig>,
    for_operators: Arc<ServerConfig>,
}

/// Which key a caller has proved.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Caller {
    Node,
    Operator,
}

impl Network {
    pub fn new(key: &Key) -> Network {
        let (_, for_operators) = Self::sides(&key.for_operators().into(), OPERATOR_NAME);
        let (connector, for_nodes) = Self::sides(key, NODE_NAME);
        Network { connector, name: NODE_NAME, for_nodes, for_operators }
    }

    /// For dialling with [`Purpose::Operator`], by a holder of [`Key::for_operators`].
    pub fn of_operator(key: [u8; 32]) -> Network {
        let (connector, server) = Self::sides(&key.into(), OPERATOR_NAME);
        Network { connector, name: OPERATOR_NAME, for_nodes: server.clone(), for_operators: server }
    }

    fn sides(key: &Key, name: &str) -> (TlsConnector, Arc<ServerConfig>) {
        Network::configure(key, name).expect("any 32 bytes make a valid authority")
    }

    fn configure(key: &Key, name: &str) -> Result<(TlsConnector, Arc<ServerConfig>), Box<dyn Error>> {
        let identity = Identity::mint(key, vec![name.to_owned()])?;
        let chain = vec![identity.certificate.der().clone()];
        let secret = PrivateKeyDer::Pkcs8(identity.key.serialize_der().into());
        let mut roots = RootCertStore::empty();
        roots.add(identity.authority.der().clone())?;
        let roots = Arc::new(roots);

        #[allow(deprecated, reason = "ring lacks post-quantum key exchange; see docs/reference/security.md")]
        let mut provider = rustls::crypto::ring::default_provider();
        // The default is P-384, which is many times dearer, and a whole group may call one node at once.
        provider.kx_groups = vec![kx_group::X25519];
        // etcd's client takes the process's default.
        let _ = provider.clone().install_default();
        // Copies cost the model's own cores, so the cheapest cipher it is.
        provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);

        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), secret.clone_key())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, secret)?;
        server.send_tls13_tickets = 0;
        Ok((Arc::new(client).into(), Arc::new(server)))
    }

    /// Connects to `host:port`, or gives up after five seconds. See [`Refusal::behind`] for the errors.
    pub async fn dial(&self, address: &str, purpose: Purpose) -> io::Result<Connection> {
        self.dial_within(address, purpose, DIAL_PATIENCE).await
    }

    pub async fn dial_within(
        &self,
        address: &str,
        purpose: Purpose,
        patience: Duration,
    ) -> io::Result<Connection> {
        let attempt = async {
            let mut connection = self.secure_outgoing(TcpStream::connect(address).await?).await?;
            hello::say(&mut connection, purpose).await?;
            connection.prepare_for(purpose)?;
            Ok(connection)
        };
        tokio::time::timeout(patience, attempt).await?
    }

    /// Works between any two builds.
    pub async fn ask_for_runtime(&self, address: &str) -> io::Result<runtime::Answer> {
        let attempt =
            async { runtime::ask(self.secure_outgoing(TcpStream::connect(address).await?).await?).await };
        tokio::time::timeout(DIAL_PATIENCE, attempt).await?
    }

    /// Starts answering on `socket`. Must be called inside the runtime.
    pub fn listen(&self, socket: std::net::TcpListener) -> io::Result<Listener> {
        Listener::start(self.clone(), socket)
    }

    pub(crate) async fn secure_outgoing(&self, socket: TcpStream) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        let name = ServerName::try_from(self.name).expect("a well-formed name");
        let stream = self.connector.connect(name, socket).await.map_err(explain)?;
        Ok(Connection::new(stream.into()))
    }

    pub(crate) async fn secure_incoming(&self, socket: TcpStream) -> io::Result<(Connection, Caller)> {
        socket.set_nodelay(true)?;
        let start = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), socket).await?;
        let (server, caller) = match start.client_hello().server_name() {
            Some(OPERATOR_NAME) => (&self.for_operators, Caller::Operator),
            _ => (&self.for_nodes, Caller::Node),
        };
        Ok((Connection::new(start.into_stream(server.clone()).await?.into()), caller))
    }
}

/// Puts a failure of TLS itself in the user's terms. Failures of the socket stay as they are.
fn explain(error: io::Error) -> io::Error {
    use rustls::{CertificateError::BadSignature, Error::InvalidCertificate};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(InvalidCertificate(BadSignature)) => Refusal::OtherKey.into(),
        Some(_) => Refusal::Stranger.into(),
        None => error,
    }
}
