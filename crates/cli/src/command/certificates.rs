//! `waypoint cluster rotate-certificates`: replaces the authority, and every node's certificate and key.

use waypoint_client::api::name_some;
use waypoint_client::{Handshake, shake_hands};
use waypoint_config::{Cluster, Ticket};

use crate::connection::{self, ClusterOption};
use crate::error::Error;
use crate::output::note;

const RESTART: &str =
    "and restart the nodes one at a time, with `waypoint status --wait-healthy` between";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Step {
    /// Make a new authority, and trust it beside the old one
    Begin,
    /// Give every node a certificate from the new authority
    Switch,
    /// Stop trusting the old authority
    Finish,
}

impl Step {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let mut cluster = Cluster::open(named.required_directory()?)?;
        let _turn = cluster.lock_credentials()?;
        connection::block_on(record_live_map(&mut cluster))?;
        note(&match self {
            Step::Begin => {
                cluster.begin_rotation()?;
                format!(
                    "give credentials/ca.pem to every node and client, {RESTART}. Then run the step `switch`"
                )
            }
            Step::Switch => {
                cluster.switch_authority()?;
                format!(
                    "give each node its credentials/nK.pem, {RESTART}. Then run the step `finish`"
                )
            }
            Step::Finish => {
                connection::block_on(check_all_have_switched(&cluster))?;
                cluster.finish_rotation()?;
                format!("give credentials/ca.pem to every node and client, {RESTART}")
            }
        });
        Ok(())
    }
}

/// Nodes may have been added or removed from another directory.
async fn record_live_map(cluster: &mut Cluster) -> Result<(), Error> {
    // A rotation needs neither a token nor a running node.
    let Ok(client) = connection::connect(cluster.dir()).await else { return Ok(()) };
    let (live, known) = (client.map().await, cluster.map());
    if live.nodes.len() != known.nodes.len() || live.removed() != known.removed() {
        cluster.record_map(live)?;
    }
    Ok(())
}

/// A node with an old certificate would be cut off from every client and peer that has the next `ca.pem`.
async fn check_all_have_switched(cluster: &Cluster) -> Result<(), Error> {
    let found = shake_hands(cluster, cluster.lasting_authority()?).await?;
    // The hosts of a cluster that has yet to be founded may not exist.
    let is_new = matches!(cluster.ticket()?, Some(Ticket::Unused));
    let is_stopped = |it| it == Handshake::Stopped || (is_new && it == Handshake::Unreachable);
    if found.iter().all(|(_, it)| is_stopped(*it)) {
        note("no node is running: each needs its new credentials/nK.pem before it starts");
        return Ok(());
    }
    for (kinds, trouble) in [
        (
            &[Handshake::Untrusted][..],
            "still have old certificates, so give each its credentials/nK.pem and restart it",
        ),
        (
            &[Handshake::Silent, Handshake::Stopped, Handshake::Unreachable],
            "may still have old certificates, and do not answer, so start or remove them",
        ),
    ] {
        let nodes = found.iter().filter(|(_, it)| kinds.contains(it));
        let names = Vec::from_iter(nodes.map(|(node, _)| node.to_string()));
        if !names.is_empty() {
            return Err(Error::Work(format!("these nodes {trouble}: {}", name_some(&names))));
        }
    }
    Ok(())
}
