//! TCP proxies between the nodes, so that links can be cut without root.
//!
//! A node listens on its host's IP address, but its peers dial the address in the cluster map. So
//! node K gets two loopback addresses: it listens on a private one, and the map gives a public one,
//! where its proxy listens. Every node has the same addresses in its map, so the proxies stay in use
//! when the map changes. A proxy learns which node has dialled it by finding the process that owns the
//! other end of the connection, which works only on Linux.
//!
//! A node sends packets only on connections that it has dialled, so cutting one link and not its
//! opposite is a one-way partition.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use socket2::{Socket, Type};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

// From Linux's headers.
const AF_INET: u8 = 2;
const AF_NETLINK: i32 = 16;
const IPPROTO_TCP: u8 = 6;
const NETLINK_SOCK_DIAG: i32 = 4;
const NLM_F_REQUEST: u16 = 1;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: u32 = 72;
const REPLY_TYPE: Range<usize> = 4..6;
const REPLY_INODE: Range<usize> = 84..88;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition {
    Whole,
    /// Nothing moves, and nobody is told. What was sent arrives late, once the link is whole.
    Silent,
    /// Connections are closed, and what was in them is lost.
    Broken,
}

#[derive(Default)]
pub struct Network {
    shared: Arc<Shared>,
    proxies: JoinSet<()>,
}

#[derive(Default)]
struct Shared {
    /// By the node that dials and the node that is dialled.
    links: Mutex<BTreeMap<(usize, usize), watch::Sender<Condition>>>,
    /// By node, the id of its latest process.
    processes: Mutex<BTreeMap<usize, u32>>,
    /// The links on which a connection has been made.
    used: Mutex<BTreeSet<(usize, usize)>>,
}

pub fn private_host(node: usize) -> Ipv4Addr {
    loopback_host(1, node)
}

pub fn public_host(node: usize) -> Ipv4Addr {
    loopback_host(2, node)
}

fn loopback_host(network: u8, node: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, network, 0, 1).to_bits() + node as u32)
}

impl Network {
    /// Passes the connections of the node's peers from its public address to its private one.
    pub async fn proxy_peers(&mut self, to: usize, port: u16) -> io::Result<()> {
        let shared = self.shared.clone();
        self.listen(to, port, move |dialler, target| carry(shared.clone(), dialler, to, target))
            .await
    }

    /// The same for the node's clients, whose connections are never cut.
    pub async fn proxy_clients(&mut self, to: usize, port: u16) -> io::Result<()> {
        self.listen(to, port, copy).await
    }

    /// Starts a node's process. No proxy looks for the owner of a connection until its id is known.
    pub fn start_process<E>(
        &self,
        node: usize,
        start: impl FnOnce() -> Result<Option<u32>, E>,
    ) -> Result<(), E> {
        let mut processes = self.shared.processes.lock();
        processes.extend(start()?.map(|pid| (node, pid)));
        Ok(())
    }

    /// Returns the condition that the link had.
    pub fn set(&self, from: usize, to: usize, condition: Condition) -> Condition {
        self.shared.link(from, to).send_replace(condition)
    }

    /// Whether this node has dialled a peer through a proxy.
    pub fn has_carried(&self, node: usize) -> bool {
        self.shared.used.lock().iter().any(|(from, _)| *from == node)
    }

    async fn listen<Carrying>(
        &mut self,
        to: usize,
        port: u16,
        carry: impl Fn(TcpStream, SocketAddr) -> Carrying + Send + 'static,
    ) -> io::Result<()>
    where
        Carrying: Future<Output = io::Result<()>> + Send + 'static,
    {
        let listener = TcpListener::bind((public_host(to), port)).await?;
        self.proxies.spawn(async move {
            loop {
                if let Ok((dialler, _)) = listener.accept().await {
                    tokio::spawn(carry(dialler, (private_host(to), port).into()));
                }
            }
        });
        Ok(())
    }
}

impl Shared {
    fn link(&self, from: usize, to: usize) -> watch::Sender<Condition> {
        let mut links = self.links.lock();
        links.entry((from, to)).or_insert_with(|| watch::Sender::new(Condition::Whole)).clone()
    }

    /// The node whose process has a socket with these two ends.
    fn find_dialler(&self, local: SocketAddr, remote: SocketAddr) -> Option<usize> {
        let socket = PathBuf::from(format!("socket:[{}]", socket_inode(local, remote)?));
        let has_socket = |pid: &u32| {
            let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target == socket))
        };
        let processes = self.processes.lock().clone();
        processes.into_iter().find(|(_, pid)| has_socket(pid)).map(|(node, _)| node)
    }
}

/// Asks the kernel for the TCP socket with these two ends, as `sock_diag(7)` describes. Searching
/// `/proc/net/tcp` instead took most of a core, because a node redials a broken link all the time.
fn socket_inode(local: SocketAddr, remote: SocketAddr) -> Option<u32> {
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else { return None };
    let request = [
        // `nlmsghdr`: the length, the type, the flags, and no sequence number or sender.
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        // `inet_diag_req_v2`: TCP over IPv4, in any state.
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &[0xff; 4],
        // `inet_diag_sockid`: the ports, the addresses in 16 bytes each, any interface, and no cookie.
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &local.ip().octets(),
        &[0; 12],
        &remote.ip().octets(),
        &[0; 12],
        &[0; 4],
        &[0xff; 8],
    ];
    let kernel =
        Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into())).ok()?;
    kernel.send(&request.concat()).ok()?;
    let mut reply = [0; 1024];
    let length = (&kernel).read(&mut reply).ok()?;
    let is_found =
        length >= REPLY_INODE.end && reply[REPLY_TYPE] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    is_found.then(|| reply[REPLY_INODE].try_into().ok().map(u32::from_ne_bytes))?
}

/// A connection whose dialler cannot be found, because it has died or hung up, is closed.
async fn carry(
    shared: Arc<Shared>,
    dialler: TcpStream,
    to: usize,
    target: SocketAddr,
) -> io::Result<()> {
    let (finder, local, remote) = (shared.clone(), dialler.peer_addr()?, dialler.local_addr()?);
    let Some(from) = spawn_blocking(move || finder.find_dialler(local, remote)).await? else {
        return Ok(());
    };
    shared.used.lock().insert((from, to));
    let mut watched = shared.link(from, to).subscribe();
    let mut copying = std::pin::pin!(copy(dialler, target));
    loop {
        let condition = *watched.borrow_and_update();
        if condition == Condition::Broken {
            return Ok(());
        }
        tokio::select! {
            copied = &mut copying, if condition == Condition::Whole => return copied,
            changed = watched.changed() => changed.map_err(io::Error::other)?,
        }
    }
}

async fn copy(mut dialler: TcpStream, target: SocketAddr) -> io::Result<()> {
    let mut dialled = TcpStream::connect(target).await?;
    dialler.set_nodelay(true)?;
    dialled.set_nodelay(true)?;
    copy_bidirectional(&mut dialler, &mut dialled).await.map(drop)
}
