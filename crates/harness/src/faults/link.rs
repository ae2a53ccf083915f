//! A TCP proxy for what one node sends to another, which can be cut without root.
//!
//! A node sends packets only on connections that it has dialled, so cutting one link and not its
//! opposite is a one-way partition.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition {
    Whole,
    /// Nothing moves, and nobody is told. What was sent arrives late, once the link is whole.
    Silent,
    /// Connections are closed, and what was in them is lost.
    Broken,
}

pub struct Link {
    pub from: usize,
    pub to: usize,
    pub address: SocketAddr,
    condition: watch::Sender<Condition>,
    _listening: JoinSet<()>,
}

impl Link {
    pub async fn open(from: usize, to: usize, target: SocketAddr) -> io::Result<Link> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let (condition, watched) = watch::channel(Condition::Whole);
        let mut listening = JoinSet::new();
        listening.spawn(async move {
            loop {
                if let Ok((dialler, _)) = listener.accept().await {
                    tokio::spawn(carry(dialler, target, watched.clone()));
                }
            }
        });
        Ok(Link { from, to, address, condition, _listening: listening })
    }

    /// Returns the condition that it had.
    pub fn set(&self, condition: Condition) -> Condition {
        self.condition.send_replace(condition)
    }
}

async fn carry(dialler: TcpStream, target: SocketAddr, mut watched: watch::Receiver<Condition>) {
    let mut copying = std::pin::pin!(copy(dialler, target));
    loop {
        let condition = *watched.borrow_and_update();
        if condition == Condition::Broken {
            return;
        }
        tokio::select! {
            _ = &mut copying, if condition == Condition::Whole => return,
            changed = watched.changed() => if changed.is_err() { return },
        }
    }
}

async fn copy(mut dialler: TcpStream, target: SocketAddr) -> io::Result<()> {
    let mut dialled = TcpStream::connect(target).await?;
    dialler.set_nodelay(true)?;
    dialled.set_nodelay(true)?;
    copy_bidirectional(&mut dialler, &mut dialled).await.map(drop)
}
