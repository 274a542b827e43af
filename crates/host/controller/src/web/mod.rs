//! The HTTP server for the web page and the metrics. It is read-only.
//!
//! The server has its own thread, so that browsers do not compete with Raft for the runtime's workers.

mod metrics;
mod model;
mod pools;
mod tasks;

use crate::admission::Admitted;
use crate::replica::{CLAIM_PATIENCE, Replica};
use fatewire_wire::pass::REVOKED;
use fatewire_wire::{Identity, RackId};
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use serde::Serialize;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// The most open connections. Further ones wait in the kernel's queue, so browsers cannot use up the replica's
/// descriptors.
const CONNECTIONS_MAX: usize = 128;
const HEADER_DEADLINE: Duration = Duration::from_secs(5);
/// A connection ends after this long, whatever it is doing.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(300);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The content security policy. It lets only the page's own files load or run, and forbids parsing any string as
/// markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
                      frame-ancestors 'none'; base-uri 'none'; require-trusted-types-for 'script'";

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 9] = [
    ("", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("page.css", "text/css; charset=utf-8", include_str!("page/page.css")),
    ("page.js", SCRIPT, include_str!("page/page.js")),
    ("deaths.js", SCRIPT, include_str!("page/deaths.js")),
    ("feed.js", SCRIPT, include_str!("page/feed.js")),
    ("tasks.js", SCRIPT, include_str!("page/tasks.js")),
    ("pools.js", SCRIPT, include_str!("page/pools.js")),
    ("graph.js", SCRIPT, include_str!("page/graph.js")),
    ("text.js", SCRIPT, include_str!("page/text.js")),
];

type Answer = Result<(&'static str, Bytes), (StatusCode, String)>;

struct Server {
    replica: Arc<Replica>,
    metrics: metrics::Cache,
}

/// Starts a thread that serves at `address` until the process exits.
pub fn start(replica: Arc<Replica>, address: SocketAddr) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _entered = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let server = Arc::new(Server { replica, metrics: metrics::Cache::default() });
    thread::Builder::new().name("web".into()).spawn(move || runtime.block_on(server.accept(listener))).map(drop)
}

impl Server {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        while let Ok(place) = places.clone().acquire_owned().await {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let server = self.clone();
            tokio::spawn(async move {
                let service = service_fn(async |request| Ok::<_, Infallible>(respond(server.route(&request).await)));
                let mut http = http1::Builder::new();
                http.timer(TokioTimer::new()).header_read_timeout(HEADER_DEADLINE);
                drop(timeout(CONNECTION_LIFETIME, http.serve_connection(TokioIo::new(stream), service)).await);
                drop(place);
            });
        }
    }

    async fn route(&self, request: &Request<Incoming>) -> Answer {
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return Err((StatusCode::METHOD_NOT_ALLOWED, "this server only shows things; use GET or HEAD".into()));
        }
        let replica = &self.replica;
        let missing = || (StatusCode::NOT_FOUND, "there is no such page".to_owned());
        let rack = |text: &str| text.parse().map(RackId).map_err(|_| missing());
        match request.uri().path().split('/').skip(1).collect::<Vec<_>>()[..] {
            ["metrics"] if token(request).is_some() => {
                let (viewer, _permit) = self.viewer(request).await?;
                let text = self.metrics.text_for(replica, &viewer).await;
                Ok((metrics::CONTENT_TYPE, text.map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))?))
            }
            ["metrics"] => Ok((metrics::CONTENT_TYPE, self.metrics.text(replica).await)),
            ["api", ref path @ ..] => {
                let (viewer, _permit) = self.viewer(request).await?;
                match path {
                    ["fleet"] => json(Ok(model::fleet(replica, viewer).await)),
                    ["racks", id] => {
                        let wanted = tasks::Selection::parse(request.uri().query().unwrap_or_default());
                        json(model::rack(replica, viewer, rack(id)?, wanted).await)
                    }
                    ["racks", id, "incidents", seq] => {
                        json(model::incident(replica, viewer, rack(id)?, seq.parse().map_err(|_| missing())?).await)
                    }
                    ["racks", id, "what-if", part] => json(model::what_if(replica, viewer, rack(id)?, part).await),
                    _ => Err(missing()),
                }
            }
            [name] if let Some((_, kind, text)) = FILES.iter().find(|file| file.0 == name) => {
                Ok((kind, (*text).into()))
            }
            _ => Err(missing()),
        }
    }

    async fn viewer(&self, request: &Request<Incoming>) -> Result<(Identity, Admitted), (StatusCode, String)> {
        match token(request).and_then(|token| self.replica.credentials.authority()?.check_viewing_token(token)) {
            Some(claim @ (Identity::Operator | Identity::Tenant(_) | Identity::Holder(..))) => {
                let status =
                    |why: &str| if why == REVOKED { StatusCode::UNAUTHORIZED } else { StatusCode::SERVICE_UNAVAILABLE };
                // Every rack records a revocation, so any will do.
                let rack = self.replica.groups().into_keys().next().unwrap_or_default();
                let permit = self.replica.admit_query(&claim, rack, CLAIM_PATIENCE).await;
                Ok((claim.acts_as(), permit.map_err(|why| (status(&why), why))?))
            }
            _ => {
                let lack =
                    token(request).map_or("this needs a credential", |_| "this cluster does not take that token");
                Err((StatusCode::UNAUTHORIZED, format!("{lack}; `fatewire page` prints a link with a valid one")))
            }
        }
    }
}

fn token(request: &Request<Incoming>) -> Option<&str> {
    request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

fn json(value: Result<impl Serialize, String>) -> Answer {
    let value = value.map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))?;
    Ok(("application/json", serde_json::to_vec(&value).expect("every key is a string").into()))
}

fn respond(answer: Answer) -> Response<Full<Bytes>> {
    let (status, kind, body) = match answer {
        Ok((kind, body)) => (StatusCode::OK, kind, body),
        Err((status, why)) => (status, "text/plain; charset=utf-8", (why + "\n").into()),
    };
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, kind)
        .header(header::ALLOW, "GET, HEAD")
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CACHE_CONTROL, "no-store")
        .body(Full::new(body))
        .expect("the headers are constants")
}
