//! A client of S3 that takes as long as its link needs, and waits out the store's passing errors.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fmt, fs, io, iter};

use anyhow::{Context, Result, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::prefix::PrefixStore;
use object_store::{Certificate, ClientOptions, ObjectStore, RetryConfig};
use reqwest::{Method, StatusCode};
use tokio::time::{Instant, sleep, timeout};

use super::limits::*;

/// Lets the S3 client ask the host's or the container's metadata service for keys.
const USE_METADATA: &str = "QUORUMLINE_S3_USE_METADATA";
const CA_BUNDLE: &str = "AWS_CA_BUNDLE";
/// The variables that go into a request's head.
const SENT: [&str; 6] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_REGION",
    "AWS_DEFAULT_REGION",
    "AWS_ENDPOINT_URL",
];

/// Is told what cannot be done for now, and why.
pub type OnTrouble = Arc<dyn Fn(&str, &str) + Send + Sync>;

/// Takes the address, the region and the keys from the variables that AWS's own tools use.
pub fn open(location: &str, on_trouble: OnTrouble) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    ensure!(!bucket.is_empty(), "it names no bucket");
    for name in SENT {
        let is_clean = |value: String| value.trim() == value && !value.contains(char::is_control);
        ensure!(
            env::var(name).map_or(true, is_clean),
            "{name} has a line break, or a space at its start or end"
        );
    }
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    let has = |key| builder.get_config_value(&key).is_some();
    // Without keys the library would call a metadata address, and use whatever role that gives it.
    ensure!(
        has(Key::AccessKeyId)
            || has(Key::WebIdentityTokenFile) && has(Key::RoleArn)
            || env::var(USE_METADATA).is_ok_and(|it| it == "1"),
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or {USE_METADATA}=1 to use the role of this host or container"
    );
    // A bucket with object lock takes nothing without a checksum.
    if !has(Key::Checksum)
        && !env::var("AWS_REQUEST_CHECKSUM_CALCULATION")
            .is_ok_and(|it| it.eq_ignore_ascii_case("when_required"))
    {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    let endpoint = builder.get_config_value(&Key::S3Endpoint).or(builder.get_config_value(&Key::Endpoint));
    let is_plain = endpoint.as_ref().is_some_and(|it| it.starts_with("http://"));
    ensure!(
        is_plain || endpoint.is_none_or(|it| it.starts_with("https://")),
        "AWS_ENDPOINT_URL must begin with https:// or http://"
    );
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with no extra tools")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let authorities = env::var_os(CA_BUNDLE).filter(|path| !path.is_empty()).map(|path| {
        let certificates = Certificate::from_pem_bundle(&fs::read(path)?)?;
        ensure!(!certificates.is_empty(), "it has no certificate");
        Ok(certificates)
    });
    let authorities =
        authorities.transpose().with_context(|| format!("cannot use the file of {CA_BUNDLE}"))?;
    let store = builder
        .with_allow_http(is_plain)
        .with_http_connector(Connector { authorities: authorities.unwrap_or_default(), on_trouble })
        .with_retry(RetryConfig { max_retries: REQUEST_RETRIES, ..RetryConfig::default() });
    Ok(Arc::new(PrefixStore::new(store.build()?, object_store::path::Path::parse(prefix)?)))
}

/// Some of the library's errors repeat their causes, and some leave them out.
pub fn with_causes(error: &dyn Error) -> String {
    let mut text = error.to_string();
    for cause in iter::successors(error.source(), |it| (*it).source()).map(ToString::to_string) {
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    text
}

struct Connector {
    authorities: Vec<Certificate>,
    on_trouble: OnTrouble,
}

impl fmt::Debug for Connector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Connector")
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_timeout_disabled();
        let options = self.authorities.iter().cloned().fold(options, ClientOptions::with_root_certificate);
        Ok(HttpClient::new(Patient {
            uploads: ReqwestConnector::default().connect(&options)?,
            others: ReqwestConnector::default().connect(&options.with_read_timeout(SILENCE_MAX))?,
            has_answered: false.into(),
            slowdowns: 0.into(),
            on_trouble: self.on_trouble.clone(),
        }))
    }
}

struct Patient {
    /// It has no timeout, since the library's would count from the start of the upload.
    uploads: HttpClient,
    others: HttpClient,
    /// Until then a failure to connect is taken for a wrong address.
    has_answered: AtomicBool,
    slowdowns: AtomicU32,
    on_trouble: OnTrouble,
}

impl fmt::Debug for Patient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Patient")
    }
}

impl Patient {
    async fn attempt(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() != Method::PUT {
            return self.others.execute(request).await;
        }
        let (bytes, slowdowns, began) =
            (request.body().content_length(), self.slowdowns.load(Relaxed), Instant::now());
        let needed = Duration::from_secs(
            (bytes * PARTS_AT_ONCE) as u64 / (UPLOAD_BYTES_PER_SECOND >> (2 * slowdowns)),
        );
        let Ok(answer) = timeout(SILENCE_MAX + needed, self.uploads.execute(request)).await else {
            self.slowdowns.store(UPLOAD_SLOWDOWNS_MAX.min(slowdowns + 1), Relaxed);
            return Err(HttpError::new(HttpErrorKind::Timeout, io::Error::from(io::ErrorKind::TimedOut)));
        };
        if answer.is_ok() && bytes >= PART_BYTES && began.elapsed() < SILENCE_MAX {
            self.slowdowns.store(0, Relaxed);
        }
        answer
    }
}

/// Every request is safe to repeat: no two pieces have one name.
#[tonic::async_trait]
impl HttpService for Patient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, mut pause) = (Instant::now(), RETRY_DELAY / 8);
        loop {
            let answer = self.attempt(request.clone()).await;
            let has_answered = self.has_answered.fetch_or(answer.is_ok(), Relaxed);
            let cause = match &answer {
                Ok(response) if is_passing(response.status()) => {
                    format!("the store says {}", response.status())
                }
                Err(error) if has_answered && error.kind() != HttpErrorKind::InvalidRequest => {
                    with_causes(error)
                }
                _ => return answer,
            };
            if began.elapsed() >= OUTAGE_MAX {
                return answer;
            }
            drop(answer);
            if pause >= RETRY_DELAY {
                let is_upload = request.method() == Method::PUT;
                (self.on_trouble)(
                    if is_upload { "cannot store a piece" } else { "cannot reach the archive" },
                    &cause,
                );
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = OUTAGE_PAUSE_MAX.min(2 * pause);
        }
    }
}

/// A store that is full stays so until something is deleted.
fn is_passing(status: StatusCode) -> bool {
    status.is_server_error()
        && ![StatusCode::NOT_IMPLEMENTED, StatusCode::INSUFFICIENT_STORAGE].contains(&status)
        || [StatusCode::TOO_MANY_REQUESTS, StatusCode::REQUEST_TIMEOUT].contains(&status)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Answers each request after this long.
    #[derive(Debug)]
    struct Slow(Duration);

    #[tonic::async_trait]
    impl HttpService for Slow {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            sleep(self.0).await;
            Ok(HttpResponse::new(Vec::new().into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_is_stored_though_its_link_takes_many_minutes() {
        for seconds in [100, 1000] {
            let link = HttpClient::new(Slow(Duration::from_secs(seconds)));
            let (has_answered, slowdowns, on_trouble) =
                (true.into(), 0.into(), Arc::new(|_: &str, _: &str| {}));
            let client = Patient { uploads: link.clone(), others: link, has_answered, slowdowns, on_trouble };
            let mut part = HttpRequest::new(vec![0; PART_BYTES].into());
            *part.method_mut() = Method::PUT;
            assert!(client.call(part).await.is_ok(), "{seconds} s");
        }
    }

    #[tokio::test]
    async fn a_download_that_keeps_coming_outlasts_the_librarys_timeout() {
        #[allow(deprecated, reason = "as in `open`")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut request = HttpRequest::new(Vec::new().into());
        *request.uri_mut() = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        let options = ClientOptions::new().with_allow_http(true).with_timeout(Duration::from_millis(20));
        let options = options.with_proxy_url("http://127.0.0.1:1").with_proxy_excludes("127.0.0.1");
        let client =
            Connector { authorities: Vec::new(), on_trouble: Arc::new(|_, _| {}) }.connect(&options).unwrap();
        tokio::spawn(async move {
            let (mut socket, _) = listener.accept().await.unwrap();
            _ = socket.read(&mut [0; 1024]).await;
            for part in ["HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\n", "a", "b", "c"] {
                socket.write_all(part.as_bytes()).await.unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        });
        assert_eq!(client.execute(request).await.unwrap().into_body().bytes().await.unwrap(), "abc");
    }
}
