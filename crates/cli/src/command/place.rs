//! `waypoint place`: an operator's changes to one place.

use std::path::PathBuf;

use waypoint_map::ClusterMap;

use waypoint_client::Client;
use waypoint_client::api::AtRisk;

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::local_path::local_path;
use crate::{output, saved_tables};

#[derive(clap::Subcommand)]
pub enum Place {
    /// Add a place, with the tables that the others have, and wait until it serves
    Add {
        /// Its name, which no place has had before
        place: String,
        /// Where its replicas are kept, if the cluster has regions
        #[arg(long)]
        region: Option<String>,
    },
    /// Change a place's settings, with effect before this returns
    Set {
        /// The place's name
        place: String,
        /// How many agents it holds before it refuses arrivals
        #[arg(long, value_name = "AGENTS")]
        capacity: u64,
    },
    /// Refuse arrivals, wait for its agents and servers to leave, and free its replicas
    ///
    /// Another place takes over its launches and mailboxes. The cluster carries this out, so it goes
    /// on if the command is interrupted, except that only this command saves tables. It can be given again.
    Retire {
        /// The place's name
        place: String,
        // It lets a place with rows retire, a gain that was not measured. It is off because the rows
        // leave the cluster (journal/decisions/160-saving-before-dropping.md). Use it once files will do.
        /// Once its last agent has left, save its tables as retired/PLACE/TABLE.jsonl, and drop them
        #[arg(long)]
        drop_tables: bool,
        /// Where to put retired/ [default: the cluster's directory]
        #[arg(long, value_name = "DIR", requires = "drop_tables", value_parser = local_path())]
        save: Option<PathBuf>,
    },
    /// Let places that have halted, because most of their disks lost data, go on from the copy that is left
    ///
    /// That copy may lack the last writes. Without --force, this only says what may be lost.
    AcceptLoss {
        /// Their names [default: every such place, and the cluster map]
        places: Vec<String>,
        /// The cluster map, which can halt in the same way
        #[arg(long)]
        map: bool,
        // It lets a halted place serve again, a gain that was not measured. It is off because the
        // copy that is left may lack confirmed writes (journal/bugs/R10-two-empty-disks.md). Use it only
        // when the missing disks cannot be brought back.
        /// Accept the loss. This cannot be undone
        #[arg(long)]
        force: bool,
    },
    /// Give your word that its disks are gone for good, and have the agents lost with it reported
    ///
    /// This cannot be undone. It returns when the loss recovery is over, or says which places hold it up.
    DeclareLost {
        /// The place's name
        place: String,
        // It gives up a place that still serves (journal/bugs/K8-salvage.md), or the last that knows the
        // closed batches (journal/bugs/K16-forgotten-name-reopens.md). Its gain was not measured. It is
        // off because the first destroys a working place, and the second lets a forgotten batch run
        // again. Use it only when that is acceptable.
        /// Give it up even if it still serves
        #[arg(long)]
        force: bool,
    },
}

impl Place {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| match self {
            Place::Add { place, region } => Ok(client.add_place(&place, region).await?),
            Place::Set { place, capacity } => Ok(client.set_capacity(&place, capacity).await?),
            Place::Retire { place, drop_tables: false, .. } => Ok(client.retire(&place).await?),
            Place::Retire { place, save, .. } => {
                let root = save.as_deref().or(named.directory()).expect("the client has a directory");
                let save = async |tables: &[String]| {
                    let folder = saved_tables::save(&client, root, &place, tables).await?;
                    output::note(&format!("saved the tables of {place} in {}", folder.display()));
                    Ok(())
                };
                client.save_and_retire(&place, save).await
            }
            Place::AcceptLoss { places, map, force } => {
                accept_loss(&client, AtRisk { places, map }, force).await
            }
            Place::DeclareLost { place, force } => {
                announce_loss(&client.map().await, &place);
                let silent = client.declare_lost(&place, force).await?.join(", ");
                if !silent.is_empty() {
                    output::note(&format!(
                        "{place} is declared lost, but the loss recovery waits for {silent}: bring them \
                         back, or declare them lost too"
                    ));
                }
                Ok(())
            }
        })
    }
}

/// Says what is at stake before anything is given up.
fn announce_loss(map: &ClusterMap, name: &str) {
    let replicas = map.directory().find(name).map_or(&[][..], |place| map.replicas(place));
    if !replicas.is_empty() {
        let nodes = Vec::from_iter(replicas.iter().map(ToString::to_string)).join(", ");
        output::note(&format!(
            "giving up {name} loses its tables and the agents that are there; any of {nodes} that \
             still has its rows sets them aside, under lost/ in its data directory"
        ));
    }
}

async fn accept_loss(client: &Client, named: AtRisk, force: bool) -> Result<(), Error> {
    let halted = client.halted_with_a_copy().await?;
    let lose = if named == AtRisk::default() { halted.clone() } else { named };
    if lose == AtRisk::default() || !halted.covers(&lose) {
        let message = "only what has halted and has a copy left can go on: see `waypoint status`";
        return Err(Error::Input(message.to_owned()));
    }
    let places = (!lose.places.is_empty()).then(|| {
        format!(
            "the last writes, launches and hops at {} may be lost, and a place that turns out to lack \
             a launch or a hop halts again, and must be declared lost. At the others, running \
             launches that were sent a message may fail. Steps may run again, so HTTP calls and SQL \
             transactions may be repeated, and dropped tables may come back",
            lose.places.join(", ")
        )
    });
    let map = lose.map.then(|| {
        "the latest changes to the cluster map may be lost, with any place that they added \
         (a node that is down may have them, so start it first)"
            .to_owned()
    });
    let risk = places.into_iter().chain(map).collect::<Vec<_>>().join("; ");
    if !force {
        return Err(Error::Work(format!("{risk}: add --force to accept that")));
    }
    if halted.map && !lose.map {
        let message = "the cluster map has halted too, and must go on first: add --map";
        return Err(Error::Input(message.to_owned()));
    }
    output::note(&format!("warning: {risk}"));
    Ok(client.accept_loss(&lose).await?)
}
