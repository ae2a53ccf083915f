//! `waypoint node`: adds a node to a running cluster, or removes one.

use std::path::Path;

use waypoint_client::api::AtRisk;
use waypoint_client::{Client, Removed};
use waypoint_config::Cluster;
use waypoint_local::Detached;
use waypoint_map::{ClusterMap, NodeEntry, NodeId};

use super::cluster::is_this_machine;
use super::placement::{warn_of_crowding, warn_of_shared_zones};
use crate::connection::{self, ClusterOption};
use crate::error::Error;
use crate::output::{count, note};

#[derive(clap::Subcommand)]
pub enum Node {
    /// Add a node, which takes its share of the replicas and leaders once it runs
    ///
    /// It is given the next name, and a certificate signed with the directory's ca.key. If its host is
    /// this machine it is started, and this returns when it has its share.
    Add {
        /// Its machine [default: that of the last node]
        #[arg(long)]
        host: Option<String>,
        /// Its region, if the cluster has regions [default: that of other nodes on its host]
        #[arg(long)]
        region: Option<String>,
        /// Its zone, such as a rack [default: that of the other nodes on its host]
        #[arg(long)]
        zone: Option<String>,
        /// Its port for peers. The next is for clients [default: after the highest in use]
        #[arg(long, value_name = "P")]
        port: Option<u16>,
        /// Leave it to be started with `waypoint serve`
        #[arg(long)]
        no_start: bool,
    },
    /// Remove a node for good, and wait until its replicas have been rebuilt elsewhere
    ///
    /// A node that is up hands its replicas over first, and then exits. The replicas of one that is down
    /// are rebuilt from the other copies. If that would lose data, it says so and waits for nodes to
    /// return. It goes on if interrupted, and can be given again.
    Remove {
        /// The node's name, such as n2
        node: String,
        // It gives up a dead node's disk when an ordinary removal would wait or refuse. In the
        // simulator's storms, about half of the removals of a dead node need it
        // (journal/decisions/114-how-the-fault-tests-differ.md). It is off because it can lose confirmed rows
        // (journal/bugs/K1-removal-beside-a-bad-disk.md). Use it only if the node is gone for good, and
        // what the command names may be lost.
        /// Give up its disk at once, even if places are left a replica short or are lost. It first says which would be lost
        #[arg(long)]
        force: bool,
    },
}

impl Node {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            let mut cluster = Cluster::open(named.directory().unwrap_or(Path::new("")))?;
            match self {
                Node::Add { host, region, zone, port, no_start } => {
                    let node = add(&client, &mut cluster, host.as_deref(), (region, zone), port).await?;
                    if !no_start && is_this_machine(&node.host) {
                        // The tokens may have been replaced.
                        let client = connection::connect(cluster.dir()).await?;
                        start(&client, &cluster, node.name).await?;
                        // A node that loses its disk must not find itself the only replica here.
                        return Ok(cluster.record_map(client.map().await)?);
                    }
                    let (name, host, directory) = (node.name, node.host, cluster.dir().display());
                    note(&format!(
                        "added {name}: copy to {host} only cluster.json, and credentials/ca.pem and \
                         {name}.pem, and there run `waypoint serve {directory} {name}`"
                    ));
                    Ok(())
                }
                Node::Remove { node, force } => remove(&client, &mut cluster, &node, force).await,
            }
        })
    }
}

async fn add(
    client: &Client,
    cluster: &mut Cluster,
    host: Option<&str>,
    region_and_zone: (Option<String>, Option<String>),
    port: Option<u16>,
) -> Result<NodeEntry, Error> {
    let _turn = cluster.lock_credentials()?;
    // This also reads what the command before this one has recorded.
    let known = client.map().await;
    match client.map_if_put_back().await {
        Some(current) => cluster.replace_map(&known, current)?,
        None => cluster.record_map(known)?,
    }
    let node = cluster.prepare_node(cluster.map(), host, region_and_zone, port)?;
    let id = NodeId(cluster.map().nodes.len() as u32);
    // The certificate comes first, in case this command is interrupted. But one that is there already
    // may belong to a node that this map lacks, so it stays until the name has been won.
    let had_certificate = cluster.has_certificate(id);
    if !had_certificate {
        cluster.issue_certificate(id, &node.host)?;
    }
    let is_new_host = cluster.vouch_for(&node.host)?;
    let added = if id == NodeId(1) {
        grow(cluster, &node).await
    } else {
        client.add_node(&node).await.map_err(Error::from)
    };
    // The certificate stays after an error, because an earlier try may have added the node.
    let added = added?;
    if had_certificate {
        cluster.issue_certificate(id, &node.host)?;
    }
    cluster.record_map(added)?;
    finish_growing(cluster)?;
    if is_new_host {
        note(&format!(
            "credentials/ca.pem now vouches for {} too: browsers, curl and Prometheus need the new file to reach it",
            node.host
        ));
    }
    Ok(node)
}

/// Adds a cluster's second node, which replaces every token.
async fn grow(cluster: &Cluster, node: &NodeEntry) -> Result<ClusterMap, Error> {
    cluster.replace_token(&cluster.token()?.with_successor(&cluster.id().to_string())?)?;
    Ok(connection::connect(cluster.dir()).await?.add_node(node).await?)
}

/// Drops the old half of the operator's token, once the cluster has grown. An interrupted command may have left it.
fn finish_growing(cluster: &Cluster) -> Result<(), Error> {
    if let Ok((old, new)) = cluster.token().map(|token| token.halves())
        && old.hash() != new.hash()
        && cluster.map().nodes.len() > 1
    {
        cluster.replace_token(&new)?;
        note(
            "every token has been replaced, so that no client can use an old image of n0. The operator's \
             is in credentials/operator.token; give each owner a new one with `waypoint token create`",
        );
    }
    Ok(())
}

async fn start(client: &Client, cluster: &Cluster, name: String) -> Result<(), Error> {
    let (id, binary) = (cluster.find_node(&name)?, connection::this_binary()?);
    let mut nodes = Detached::find(cluster.dir())?;
    nodes.start(&binary, std::slice::from_ref(&name))?;
    note(&format!("added and started {name}, which is taking its share of the replicas"));
    tokio::select! {
        () = client.wait_until_joined(id) => {}
        error = connection::watch(|| nodes.check(&binary)) => return Err(error),
    }
    let map = client.map().await;
    if map.node(id).is_some() && !map.needs_arranging() && map.lacks_its_share(id) {
        note(&format!(
            "{name} has less than its share of the replicas; if moves to it stalled, check its links \
             to the other nodes"
        ));
    }
    Ok(())
}

async fn remove(
    client: &Client,
    cluster: &mut Cluster,
    node: &str,
    force: bool,
) -> Result<(), Error> {
    let announce = |lose: &AtRisk, down: &[String]| {
        let unless = match down {
            [] => ", unless the replicas that remain are up to date".to_owned(),
            _ => format!(", unless {} can be brought back", down.join(", ")),
        };
        note(&format!("warning: removing {node} by force loses {}{unless}", lose.describe()));
    };
    let Removed { lost, unreplaced } = match force {
        true => client.force_removal(node, announce).await?,
        false => client.remove_node(node).await?,
    };
    // The removal stands without it, and a client's copy of the directory may be read-only.
    let map = client.map().await;
    if let Err(error) = cluster.record_map(map.clone()) {
        note(&format!("the directory still lists {node}: {error}"));
    }
    if unreplaced > 0 {
        let replicas = count(unreplaced as usize, "replica");
        note(&format!("no node is free to take {replicas}: use `waypoint node add`"));
    }
    warn_of_shared_zones(&map);
    warn_of_crowding(&map);
    let removed = map.removed();
    let is_half_a_pair =
        |it: &_| map.is_stopped(*it, &removed) && !map.is_beyond_repair(*it, &removed);
    if let stopped @ 1.. = map.place_ids().filter(is_half_a_pair).count() {
        note(&format!(
            "warning: {} had only two replicas, and will serve nothing until a node is added",
            count(stopped, "place")
        ));
    }
    if lost.is_empty() {
        return Ok(());
    }
    Err(Error::Work(format!(
        "{node} is removed, but these places had most of their replicas on removed nodes, and \
         cannot be rebuilt: {}; give up each with `waypoint place declare-lost`",
        lost.join(", ")
    )))
}
