//! Measures the network cost of a hop, and of an idle node, in a cluster of any size.
//!
//! Each node is the preferred leader of one place, and has the same load whatever the size. There
//! are no faults. Traffic is sampled three times: while the new cluster is idle, while agents hop,
//! and when it is idle again after every node has talked to many others. None of the costs should
//! depend on the size, except for the overhead of relays, which has a fixed bound.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use serde_json::json;
use waypoint_place::{Command, Directory, LaunchKey, NewLaunch, PlaceId, Reply, Terms};

use crate::check::{Checked, require};
use crate::clients::Client;
use crate::programs::{self, source};
use crate::scenario::Scenario;
use crate::sim::Sim;
use crate::world::{Host, Traffic};

/// Long enough for the first elections.
const START_TIME: Duration = Duration::from_secs(2);
/// Long enough for every node to have the code.
const WARM_TIME: Duration = Duration::from_secs(1);
/// A whole number of ping intervals.
const SAMPLE_TIME: Duration = Duration::from_millis(1500);
/// Long enough for the last launches' homes to hear of their ends.
const COOL_TIME: Duration = Duration::from_secs(3);
/// How long an agent stays at a place, on average.
const PAUSE_SECONDS: f64 = 0.1;
/// Enough that no agent ends before the sample does.
const HOPS: u32 = 30;

#[derive(Clone, Copy, Debug)]
pub struct Crowd {
    pub nodes: u32,
    /// Each agent makes about ten hops a second.
    pub agents_per_node: u32,
    /// Whether each node dials every other, however many there are.
    pub is_direct: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// The idle cost per node and second, before any work.
    pub fresh: Cost,
    /// The cost per hop. All traffic counts, including pings.
    pub per_hop: Cost,
    pub hops_per_node_second: f64,
    /// The idle cost per node and second, after the work.
    pub afterwards: Cost,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub packets: f64,
    /// The messages sent. Each counts once, even if it is relayed.
    pub items: f64,
    /// How many of them crossed the network a second time, from a relay.
    pub forwarded: f64,
    pub bytes: f64,
    /// The packets of the node that sent the most, divided by those of the average node.
    pub busiest_packets: f64,
}

/// What happened in one [`SAMPLE_TIME`].
struct Sample {
    by_node: Vec<Traffic>,
    hops: u64,
}

impl Crowd {
    pub fn measure(self) -> Result<Costs, String> {
        let mut scenario = Scenario::calm(self.nodes);
        if self.is_direct {
            scenario.settings.unrelayed_nodes_max = usize::MAX;
        }
        let sim = Sim::unobserved(scenario);
        let mut costs = Costs::default();
        sim.drive(async { self.tell(&sim).await.map(|measured| costs = measured) })?;
        Ok(costs)
    }

    async fn tell(self, sim: &Sim) -> Result<Costs, String> {
        let node_seconds = f64::from(self.nodes) * SAMPLE_TIME.as_secs_f64();
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        let fresh = sample(sim, START_TIME).await;
        let directory = sim.map().directory();
        let wanderer = Wanderer { depots: self.nodes, hops: HOPS };
        let agents = (0..self.nodes * self.agents_per_node)
            .map(|number| wanderer.wander(sim, &directory, number));
        let sampling = async { Ok(sample(sim, WARM_TIME).await) };
        let (_, busy) = try_join(try_join_all(agents), sampling).await?;
        let afterwards = sample(sim, COOL_TIME).await;
        require!(busy.hops > 0 && afterwards.hops == 0, "the agents did not keep to their time");
        Ok(Costs {
            fresh: fresh.per(node_seconds),
            per_hop: busy.per(busy.hops as f64),
            hops_per_node_second: busy.hops as f64 / node_seconds,
            afterwards: afterwards.per(node_seconds),
        })
    }
}

/// An agent that hops among the first few depots.
#[derive(Clone, Copy)]
pub(crate) struct Wanderer {
    pub depots: u32,
    pub hops: u32,
}

impl Wanderer {
    /// Launches one, and asks how it ended only when a sample would be over.
    pub async fn wander(self, sim: &Sim, directory: &Directory, number: u32) -> Checked {
        let key = LaunchKey { batch: "crowd".into(), id: number.to_string().into() };
        let (registrar, home) = (directory.registrar_of(&key), PlaceId(number % self.depots));
        let code = programs::release(source!("wander"), 0);
        let (program, time) = (code.manifest.hash(), WARM_TIME + SAMPLE_TIME);
        let terms = Terms {
            launch: key.clone(),
            home,
            program,
            limits: Default::default(),
            tables: None,
            tracing: Default::default(),
            on_failure: Default::default(),
            options: Vec::new(),
        };
        let arguments = json!([self.depots, self.hops, PAUSE_SECONDS]).to_string();
        let launch = NewLaunch::new(Arc::new(terms), arguments.into());
        let mut client = Client::new(sim);
        let reply = client.command_with_code(registrar, Command::Launch(launch), Some(&code)).await;
        require!(reply == Reply::Done, "a launch was answered with {reply:?}");
        sim.sleep(time).await;
        loop {
            match client
                .command(home, Command::Follow { launch: key.clone(), from: 0, notes_from: 0 })
                .await
            {
                Reply::Progress { outcome: None, .. } => {}
                Reply::Progress { outcome: Some(it), .. } if it.result.is_ok() => return Ok(()),
                reply => return Err(format!("an agent ended with {reply:?}")),
            }
        }
    }
}

async fn sample(sim: &Sim, after: Duration) -> Sample {
    sim.sleep(after).await;
    let hops_before = count_hops(sim);
    sim.world().hosts.iter_mut().for_each(|host| host.sent = Traffic::default());
    sim.sleep(SAMPLE_TIME).await;
    let by_node = sim.world().hosts.iter().map(|host| host.sent).collect();
    Sample { by_node, hops: count_hops(sim) - hops_before }
}

fn count_hops(sim: &Sim) -> u64 {
    sim.world().hosts.iter().filter_map(Host::status).map(|status| status.counters.hops).sum()
}

impl Sample {
    fn per(&self, divisor: f64) -> Cost {
        let sum = |pick: fn(&Traffic) -> u64| self.by_node.iter().map(pick).sum::<u64>() as f64;
        let packets = sum(|sent| sent.packets);
        let most = self.by_node.iter().map(|sent| sent.packets).max().unwrap_or(0) as f64;
        Cost {
            packets: packets / divisor,
            items: sum(|sent| sent.items) / divisor,
            forwarded: sum(|sent| sent.forwarded) / divisor,
            bytes: sum(|sent| sent.bytes) / divisor,
            busiest_packets: most * self.by_node.len() as f64 / packets,
        }
    }
}
