//! Network faults: partitions, and lost, repeated or delayed packets. Clients can still reach every
//! node, so the checks would catch a stale answer from a node that is cut off.

use waypoint_node::{Lane, NodeId};

use super::Strike;
use crate::check::Checked;
use crate::world::Weather;

type Link = (NodeId, NodeId);

pub async fn isolate(strike: Strike<'_>) -> Checked {
    let victim = strike.victim;
    cut(strike, |(from, to)| from == victim || to == victim).await
}

pub async fn split(mut strike: Strike<'_>) -> Checked {
    let mut side = strike.others();
    side.retain(|_| strike.random.percent(50));
    cut(strike, |(from, to)| side.contains(&from) != side.contains(&to)).await
}

/// Cuts either everything that the victim sends, or everything that it receives.
pub async fn cut_one_way(mut strike: Strike<'_>) -> Checked {
    let (victim, is_mute) = (strike.victim, strike.random.percent(50));
    cut(strike, |(from, to)| victim == if is_mute { from } else { to }).await
}

pub async fn cut_some_links(mut strike: Strike<'_>) -> Checked {
    let mut random = strike.random.fork();
    cut(strike, |_| random.percent(25)).await
}

async fn cut(mut strike: Strike<'_>, mut is_cut: impl FnMut(Link) -> bool) -> Checked {
    let (sim, nodes) = (strike.sim, strike.sim.nodes());
    let links = nodes.iter().flat_map(|from| nodes.iter().map(|to| (*from, *to)));
    let links: Vec<Link> = links.filter(|link| link.0 != link.1 && is_cut(*link)).collect();
    let names: Vec<String> = links.iter().map(|(from, to)| format!("{from}>{to}")).collect();
    sim.tell(format_args!("cut: {}", names.join(" ")));
    sim.world().network.cuts.extend(&links);
    if strike.random.percent(30) {
        links.iter().for_each(|(from, to)| sim.world().break_connection(*from, *to));
    }
    strike.last().await;
    links.iter().for_each(|link| remove_one(&mut sim.world().network.cuts, link));
    sim.tell(format_args!("mended: {}", names.join(" ")));
    Ok(())
}

pub async fn lose(mut strike: Strike<'_>) -> Checked {
    let percent = strike.random.scale(2..=60);
    endure(strike, Weather::Loss { percent }).await
}

pub async fn repeat(mut strike: Strike<'_>) -> Checked {
    let (percent, delay_max_ms) = (strike.random.scale(4..=80), strike.random.scale(4..=20_000));
    endure(strike, Weather::Repeats { percent, delay_max_ms }).await
}

pub async fn delay(mut strike: Strike<'_>) -> Checked {
    let (percent, delay_max_ms) = (strike.random.scale(4..=80), strike.random.scale(4..=20_000));
    endure(strike, Weather::Delays { percent, delay_max_ms }).await
}

pub async fn slow_lane(mut strike: Strike<'_>) -> Checked {
    let (lane, delay_max_ms) = (strike.random.pick(&Lane::ALL), strike.random.scale(20..=4000));
    endure(strike, Weather::SlowLane { lane, delay_max_ms }).await
}

async fn endure(strike: Strike<'_>, weather: Weather) -> Checked {
    strike.sim.tell(format_args!("{weather:?}"));
    strike.sim.world().network.weather.push(weather);
    strike.last().await;
    remove_one(&mut strike.sim.world().network.weather, &weather);
    Ok(())
}

/// Reports broken connections to the victim, although it is healthy and no packet was lost.
pub async fn break_connections(mut strike: Strike<'_>) -> Checked {
    for node in strike.others().into_iter().filter(|_| strike.random.percent(70)) {
        strike.sim.world().break_connection(node, strike.victim);
    }
    Ok(())
}

fn remove_one<T: PartialEq>(all: &mut Vec<T>, one: &T) {
    let position = all.iter().position(|each| each == one);
    all.remove(position.expect("only the fault that added it removes it"));
}
