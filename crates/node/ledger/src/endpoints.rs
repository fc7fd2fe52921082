//! Asks a set of etcd members one question, and takes the first answer.
//!
//! A dead machine says nothing, and a live member that has passed a request to a dead leader says nothing
//! either. So a request that is slow is not waited out: the next member is asked as well, round and round,
//! until one answers or time is up. Whoever answered is asked first the next time.
//!
//! A thousand nodes that all did so would keep a starting etcd from ever answering. They are told to take their
//! *leisure*, and each begins with a member of its own choice.

use crate::Unavailable;
use etcd_client::{Client, ConnectOptions, TlsOptions};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// After a cut heals, TCP may sit out a long back-off. A connection this quiet is made afresh instead.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(40);

pub(crate) struct Endpoints {
    options: ConnectOptions,
    /// The most promising first.
    members: Mutex<Vec<Arc<Endpoint>>>,
    /// The least time from asking one member to asking the next.
    pub(crate) leisure: Mutex<Duration>,
}

struct Endpoint {
    url: String,
    line: Mutex<Option<Line>>,
}

struct Line {
    client: Client,
    unanswered_since: Option<Instant>,
}

impl Endpoints {
    pub(crate) fn new(tls: Option<TlsOptions>) -> Self {
        let options = ConnectOptions::new().with_connect_timeout(CONNECT_PATIENCE);
        let options = tls.into_iter().fold(options, ConnectOptions::with_tls);
        Self { options, members: Mutex::default(), leisure: Mutex::default() }
    }

    /// Members that stay keep their connections and their order.
    pub(crate) fn set(&self, urls: &[String]) {
        let mut members = self.members.lock().unwrap();
        members.retain(|member| urls.contains(&member.url));
        let mut urls = urls.to_vec();
        fastrand::shuffle(&mut urls);
        for url in &urls {
            if !members.iter().any(|member| member.url == *url) {
                members.push(Arc::new(Endpoint { url: url.clone(), line: Mutex::default() }));
            }
        }
    }

    /// Sends `request` to one more member every `stagger`. It must be harmless to repeat.
    pub(crate) async fn ask<T, Answer>(
        &self,
        stagger: Duration,
        patience: Duration,
        mut request: impl FnMut(Client) -> Answer,
    ) -> Result<T, Unavailable>
    where
        T: Send + 'static,
        Answer: Future<Output = Result<T, etcd_client::Error>> + Send + 'static,
    {
        let members = self.members.lock().unwrap().clone();
        let leisure = *self.leisure.lock().unwrap();
        let mut turns = members.iter().cycle();
        let mut next_turn = Instant::now();
        let deadline = next_turn + patience;
        let mut attempts = JoinSet::<(Arc<Endpoint>, Answer::Output)>::new();
        let mut trouble = format!("no etcd member has answered in {patience:?}");
        loop {
            tokio::select! {
                biased;
                Some(Ok((member, answer))) = attempts.join_next() => match answer {
                    Ok(answer) => {
                        self.prefer(&member);
                        return Ok(answer);
                    }
                    Err(error) => {
                        trouble = format!("etcd at {}: {}", member.url, describe(&error));
                        next_turn = next_turn.min(Instant::now() + PAUSE_AFTER_REFUSAL.max(leisure));
                    }
                },
                () = sleep_until(deadline) => return Err(Unavailable(trouble)),
                () = sleep_until(next_turn) => {
                    let member = turns.next().ok_or(Unavailable("no etcd member is known yet".into()))?.clone();
                    let answer = request(member.client(&self.options).await?);
                    attempts.spawn(async move { (member, answer.await) });
                    next_turn = Instant::now() + stagger.max(leisure);
                }
            }
        }
    }

    fn prefer(&self, answered: &Arc<Endpoint>) {
        if let Some(line) = answered.line.lock().unwrap().as_mut() {
            line.unanswered_since = None;
        }
        self.members.lock().unwrap().sort_by_key(|member| !Arc::ptr_eq(member, answered));
    }
}

impl Endpoint {
    /// Returns at once: the connection is made by the first request.
    async fn client(&self, options: &ConnectOptions) -> Result<Client, Unavailable> {
        if let Some(line) = self.line.lock().unwrap().as_mut()
            && line.unanswered_since.get_or_insert_with(Instant::now).elapsed() < SILENCE_MAX
        {
            return Ok(line.client.clone());
        }
        let client = Client::connect([&self.url], Some(options.clone()))
            .await
            .map_err(|error| Unavailable(format!("{} is no etcd address: {error}", self.url)))?;
        let line = Line { client: client.clone(), unanswered_since: Some(Instant::now()) };
        *self.line.lock().unwrap() = Some(line);
        Ok(client)
    }
}

fn describe(error: &etcd_client::Error) -> String {
    match error {
        etcd_client::Error::GRpcStatus(status) => status.message().to_owned(),
        other => other.to_string(),
    }
}
