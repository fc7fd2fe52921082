//! Where the other commands reach a running node: on its machine, a socket that only the job's owner can get at, and
//! from elsewhere its port, with the operator's key.
//!
//! Each request is a line of JSON, and so is its answer.

use crate::inputs::{Input, Inputs};
use cutline_net::{Connection, Network, Purpose};
use cutline_protocol::{DesiredState, UserRequest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, BufRead, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::UnixListener;
use tokio::sync::oneshot;

const PATIENCE: Duration = Duration::from_secs(2);
/// A login node that has died closes nothing. A command that is alive asks far more often.
const OPERATOR_SILENCE_MAX: Duration = Duration::from_secs(600);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Look,
    /// A look that fills in [`View::last_snapshot`].
    LookAtLedger,
    /// Fills in [`View::stacks`], and nothing else.
    Stacks,
    /// Likewise [`View::progress`], which only the coordinator knows.
    Progress,
    #[serde(rename = "Wish")]
    UserRequest(UserRequest),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct View {
    #[serde(rename = "bulletin")]
    pub desired_state: Option<DesiredState>,
    /// False if the node has not heard from a coordinator lately, so that the desired state may be old.
    pub is_current: bool,
    /// See [`cutline_protocol::Node::unix_ms`].
    pub unix_ms: Option<u64>,
    /// Any snapshot with a higher number begins after the request. A desired state cannot tell that: a node that has just
    /// thawed works through old ones.
    pub last_snapshot: Option<cutline_protocol::Epoch>,
    pub stacks: Vec<crate::stacks::RankStack>,
    pub progress: Option<Box<cutline_protocol::SnapshotProgress>>,
}

/// A listening socket that takes its name away with it.
pub struct ControlSocket {
    listener: UnixListener,
    path: PathBuf,
}

impl ControlSocket {
    pub fn open(path: &Path) -> io::Result<Self> {
        crate::Layout::create_private(path.parent().expect("sockets lie in a folder"))?;
        let listener = cutline_private::with_retries(|| {
            // An earlier life may have left one. If it cannot be removed, binding fails and says why.
            let _ = std::fs::remove_file(path);
            let listener = by_short_name(path, |path| UnixListener::bind(path))?;
            std::fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600))
                .map(|()| listener)
        })?;
        Ok(Self { listener, path: path.to_owned() })
    }

    /// Answers every request of every visitor with `answer`.
    pub async fn serve<Question, Answer, Answering>(
        &self,
        answer: impl Fn(Question) -> Answering + Clone + Send + 'static,
    ) where
        Question: DeserializeOwned + Send + 'static,
        Answer: Serialize + Send + 'static,
        Answering: Future<Output = Option<Answer>> + Send + 'static,
    {
        loop {
            let Ok((visitor, _)) = self.listener.accept().await else {
                tokio::time::sleep(PATIENCE / 10).await;
                continue;
            };
            tokio::spawn(converse(visitor, Duration::MAX, answer.clone()));
        }
    }
}

pub(crate) fn serve_operator(connection: Connection, inputs: Inputs) {
    tokio::spawn(converse(connection, OPERATOR_SILENCE_MAX, move |request| {
        ask_driver(inputs.clone(), request)
    }));
}

/// Any trouble ends the conversation, which is how the visitor learns of it.
async fn converse<
    Question: DeserializeOwned,
    Answer: Serialize,
    Answering: Future<Output = Option<Answer>>,
>(
    visitor: impl AsyncRead + AsyncWrite,
    silence_max: Duration,
    answer: impl Fn(Question) -> Answering,
) -> Option<()> {
    let (reader, mut writer) = tokio::io::split(visitor);
    let mut lines = BufReader::new(reader).lines();
    while let Some(line) = tokio::time::timeout(silence_max, lines.next_line()).await.ok()?.ok()? {
        let answer = answer(serde_json::from_str(&line).ok()?);
        let line = serde_json::to_string(&answer.await?).ok()? + "\n";
        writer.write_all(line.as_bytes()).await.ok()?;
        writer.flush().await.ok()?;
    }
    Some(())
}

impl Drop for ControlSocket {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.path);
    }
}

pub(crate) async fn ask_driver(inputs: Inputs, request: Request) -> Option<View> {
    if let Request::Stacks = request {
        let stacks = tokio::task::spawn_blocking(crate::stacks::read_all).await.ok()?;
        return Some(View { stacks, ..View::default() });
    }
    let (reply, view) = oneshot::channel();
    inputs.send(Input::Visit(request, reply));
    view.await.ok()
}

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// How long a node may take to read its ranks' stacks, and the names from the programs' files.
pub const STACKS_PATIENCE: Duration = Duration::from_secs(30);

pub struct ControlClient(io::BufReader<Box<dyn Stream>>);

impl ControlClient {
    pub fn enter(path: &Path) -> io::Result<Self> {
        let stream = by_short_name(path, |path| UnixStream::connect(path))?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(Self(io::BufReader::new(Box::new(stream))))
    }

    /// `network` is an [operator's](Network::of_operator). Call it outside any runtime.
    pub fn dial(network: &Network, address: &str) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let connection = runtime.block_on(network.dial(address, Purpose::Operator));
        let connection = connection.and_then(|it| it.into_blocking(PATIENCE));
        // A name server that does not answer would be waited for.
        runtime.shutdown_background();
        Ok(Self(io::BufReader::new(Box::new(connection?))))
    }

    pub fn ask<Answer: DeserializeOwned>(&mut self, question: &impl Serialize) -> io::Result<Answer> {
        self.ask_within(question, Duration::ZERO)
    }

    /// For an answer that takes longer than a node's usual ones.
    pub fn ask_within<Answer: DeserializeOwned>(
        &mut self,
        question: &impl Serialize,
        patience: Duration,
    ) -> io::Result<Answer> {
        let started = std::time::Instant::now();
        self.0.get_mut().write_all((serde_json::to_string(question)? + "\n").as_bytes())?;
        self.0.get_mut().flush()?;
        let mut line = Vec::new();
        while let Err(error) = self.0.read_until(b'\n', &mut line) {
            let is_silence = matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut);
            if !is_silence || started.elapsed() >= patience {
                return Err(error);
            }
        }
        Ok(serde_json::from_slice(&line)?)
    }
}

/// A socket's address holds 108 bytes, and `--dir` may be longer than that. The folder is checked on the way.
fn by_short_name<T>(path: &Path, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    open(&cutline_private::Anchor::private(path)?)
}
