//! The task that serves one connection's socket, and what it hears from the server between answers.

use std::error::Error;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio_postgres::{AsyncMessage, Socket};

use super::session::is_the_drivers_name;
use super::stream::TOO_LARGE;

/// An idle connection says goodbye within this time. A busy one would first read all its answers, and keep its locks meanwhile.
const CLOSING_TIME_MAX: Duration = Duration::from_millis(50);

/// The socket is closed when this is dropped.
pub struct Connection(Arc<Shared>);

#[derive(Default)]
struct Shared {
    closing: Notify,
    /// Whether the messages of `trace_notify` reach us. A pooler might drop them.
    is_traced: AtomicBool,
    has_notified: AtomicBool,
    was_flooded: AtomicBool,
    was_warned: AtomicBool,
    /// It is locked while the socket is read, so whoever has had an answer also sees the change that came with it.
    has_other_encoding: Mutex<bool>,
    /// Its `application_name`, as the server has last reported it.
    name: Mutex<String>,
    is_utf8: bool,
}

impl Connection {
    pub fn serve<T>(mut socket: tokio_postgres::Connection<Socket, T>) -> Connection
    where
        T: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let is_utf8 = socket.parameter("server_encoding") == Some("UTF8");
        let shared = Arc::new(Shared { is_utf8, ..Shared::default() });
        let connection = Connection(shared.clone());
        tokio::spawn(async move {
            let mut poll = |context: &mut Context<'_>| {
                let mut has_other_encoding = shared.has_other_encoding.lock();
                let polled = socket.poll_message(context);
                *has_other_encoding =
                    !matches!(socket.parameter("client_encoding"), Some("UTF8" | "UNICODE"));
                socket
                    .parameter("application_name")
                    .unwrap_or_default()
                    .clone_into(&mut shared.name.lock());
                polled
            };
            let serving = async {
                while let Some(message) = poll_fn(&mut poll).await {
                    let notice = match message {
                        Ok(AsyncMessage::Notice(notice)) => notice,
                        Ok(_) => continue,
                        Err(error) => {
                            let cause = error.source().and_then(|it| it.downcast_ref());
                            let is_too_large = cause.map(io::Error::kind) == Some(TOO_LARGE);
                            return shared.was_flooded.store(is_too_large, SeqCst);
                        }
                    };
                    match notice.routine() {
                        Some("Async_UnlistenAll") => shared.is_traced.store(true, SeqCst),
                        Some("Async_Notify") => shared.has_notified.store(true, SeqCst),
                        Some("quickdie") => shared.was_warned.store(true, SeqCst),
                        _ => {}
                    }
                }
            };
            let closing = async {
                shared.closing.notified().await;
                tokio::time::sleep(CLOSING_TIME_MAX).await;
            };
            tokio::select! { () = serving => {}, () = closing => {} }
        });
        connection
    }

    /// False only if no statement that has been answered since `forget_notifications` has queued one.
    pub fn may_have_notified(&self) -> bool {
        self.0.has_notified.load(SeqCst) || !self.0.is_traced.load(SeqCst)
    }

    pub fn forget_notifications(&self) {
        self.0.has_notified.store(false, SeqCst);
    }

    /// Whether it has ended because the server began to send a message that is too large.
    pub fn was_flooded(&self) -> bool {
        self.0.was_flooded.load(SeqCst)
    }

    /// Whether the server has said that it ends this session because of another's crash, or of its own shutdown.
    pub fn was_warned(&self) -> bool {
        self.0.was_warned.load(SeqCst)
    }

    /// Whether the database's encoding is ours, so that the server can send any of its texts.
    pub fn is_utf8(&self) -> bool {
        self.0.is_utf8
    }

    /// Whether the server no longer takes our texts for UTF-8.
    pub fn has_other_encoding(&self) -> bool {
        *self.0.has_other_encoding.lock()
    }

    /// The `application_name` that a program has given it, if any.
    pub fn foreign_name(&self) -> Option<String> {
        let name = self.0.name.lock();
        (!is_the_drivers_name(&name)).then(|| name.clone())
    }

    pub fn close(&self) {
        self.0.closing.notify_one();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.close();
    }
}
