//! Finds a range of free ports, and keeps other throwaway clusters from using it.
//!
//! It is not enough that a port is free now, because a node binds its ports later, and releases
//! them whenever it is killed. So ports are claimed in blocks, by binding the *UDP* port that has
//! the block's first number. Nodes use only TCP, so the claim does not block them. It also works
//! between users, and the kernel releases it when its owner dies.

use std::net::{Ipv4Addr, TcpStream, UdpSocket};

use crate::error::Error;

/// The blocks end below the ports that systems give to outgoing connections.
const FIRST_PORT: usize = 10_240;
const BLOCKS: usize = 300;
const PORTS_PER_BLOCK: usize = 32;
/// A node uses two ports. The rest are for nodes that are added later.
const PORTS_PER_NODE: usize = 4;

pub struct Ports {
    pub first: u16,
    _claims: Vec<UdpSocket>,
}

impl Ports {
    pub fn claim(nodes: usize) -> Result<Ports, Error> {
        let blocks = nodes.saturating_mul(PORTS_PER_NODE).div_ceil(PORTS_PER_BLOCK);
        let starts = (BLOCKS + 1).saturating_sub(blocks);
        // Processes that start together would otherwise all contend for the same block.
        let offset = std::process::id() as usize;
        (0..starts)
            .find_map(|attempt| Ports::claim_at((offset + attempt) % starts, blocks))
            .ok_or(Error::NoPorts { nodes })
    }

    /// Claims the block that has this port, if it is free.
    pub fn claim_block_of(port: u16) -> Option<Ports> {
        Ports::claim_at(usize::from(port).checked_sub(FIRST_PORT)? / PORTS_PER_BLOCK, 1)
    }

    fn claim_at(first_block: usize, blocks: usize) -> Option<Ports> {
        let first = u16::try_from(FIRST_PORT + first_block * PORTS_PER_BLOCK).ok()?;
        let mut ports = (first..).take(blocks * PORTS_PER_BLOCK);
        let claim = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let claims = ports.clone().step_by(PORTS_PER_BLOCK).map(claim).collect::<Option<_>>()?;
        ports.all(is_free).then_some(Ports { first, _claims: claims })
    }
}

/// Tests a port by connecting and not by binding. If it were bound, a child that another thread
/// forked at that instant would hold the port until its `exec`.
fn is_free(port: u16) -> bool {
    TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_do_not_overlap() {
        let claims: Vec<Ports> = (0..5).map(|_| Ports::claim(16).unwrap()).collect();
        let mut firsts: Vec<u16> = claims.iter().map(|ports| ports.first).collect();
        firsts.sort();
        assert!(firsts.windows(2).all(|pair| pair[1] - pair[0] >= 64), "{firsts:?}");
    }

    #[test]
    fn too_many_nodes_is_an_error() {
        assert!(Ports::claim(usize::MAX).is_err());
    }
}
