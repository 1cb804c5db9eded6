//! A TCP proxy that can freeze: its connections stay open, and their bytes wait until it thaws.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::fresh_address;

#[derive(Clone, Copy, PartialEq)]
pub enum Flow {
    Both,
    /// Requests are carried out, but their answers wait.
    RequestsOnly,
    Frozen,
    /// A request that has these bytes waits, with all that follows it on its connection.
    UpTo(&'static [u8]),
    /// Each connection carries about this many bytes of answers in all, and then the rest wait. Feeds and backups may be
    /// compressed, so fill them with [`incompressible`](super::incompressible) values.
    AnswersFor(usize),
}

pub struct Proxy {
    pub address: String,
    flow: watch::Sender<Flow>,
    is_holding: watch::Receiver<bool>,
}

impl Proxy {
    pub async fn to(target: &str) -> Proxy {
        Self::delayed(target, Duration::ZERO).await
    }

    /// Each read of answers waits for this long.
    pub async fn delayed(target: &str, delay: Duration) -> Proxy {
        Self::start(target, Duration::ZERO, delay).await
    }

    /// Each connection carries at most 64 KiB each way in this time.
    pub async fn thin(target: &str, delay: Duration) -> Proxy {
        Self::start(target, delay, delay).await
    }

    async fn start(target: &str, request_delay: Duration, delay: Duration) -> Proxy {
        let (address, target) = (fresh_address(), target.to_owned());
        let listener = TcpListener::bind(&address).await.unwrap();
        let (flow, flows) = watch::channel(Flow::Both);
        let (holding, is_holding) = watch::channel(false);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let Ok(replica) = TcpStream::connect(&target).await else { continue };
                let ((requests, to_client), (answers, to_replica)) =
                    (client.into_split(), replica.into_split());
                let holding = holding.clone();
                tokio::spawn(carry(
                    requests,
                    to_replica,
                    request_delay,
                    flows.clone(),
                    move |flow, _, bytes| match flow {
                        Flow::UpTo(part) if bytes.windows(part.len()).any(|it| it == *part) => {
                            holding.send_replace(true);
                            false
                        }
                        flow => *flow != Flow::Frozen,
                    },
                ));
                tokio::spawn(carry(
                    answers,
                    to_client,
                    delay,
                    flows.clone(),
                    |flow, carried, _| match flow {
                        Flow::AnswersFor(bytes) => carried < *bytes,
                        flow => matches!(flow, Flow::Both | Flow::UpTo(_)),
                    },
                ));
            }
        });
        Proxy { address, flow, is_holding }
    }

    /// Waits until [`Flow::UpTo`] holds a request.
    pub async fn until_holding(&self) {
        super::eventually("the request is held", async || self.is_holding.borrow().then_some(())).await
    }

    pub fn set(&self, flow: Flow) {
        self.flow.send_replace(flow);
    }
}

async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    delay: Duration,
    mut flows: watch::Receiver<Flow>,
    is_open: impl Fn(&Flow, usize, &[u8]) -> bool,
) -> Option<()> {
    to.as_ref().set_nodelay(true).ok()?;
    let (mut buffer, mut carried) = (vec![0; 64 << 10], 0);
    loop {
        let count = from.read(&mut buffer).await.unwrap_or(0);
        flows.wait_for(|flow| is_open(flow, carried, &buffer[..count])).await.ok()?;
        carried += count;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        to.write_all(buffer.get(..count).filter(|bytes| !bytes.is_empty())?).await.ok()?;
    }
}
