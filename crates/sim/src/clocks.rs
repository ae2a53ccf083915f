//! Sleeps and timeouts keep their length while hosts' clocks are days wrong and leaders change, and
//! `now()` is right again once the hosts are. While clocks differ only a little, steps keep the order of their times.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use serde_json::{Value, json};
use waypoint_node::NodeId;
use waypoint_place::{Command, LaunchKey, Limits, NewLaunch, Outcome, PlaceId, Reply, Terms};

use crate::check::{Checked, require};
use crate::clients::Client;
use crate::programs::{self, Source, source};
use crate::random::Random;
use crate::scenario::Scenario;
use crate::sim::Sim;
use crate::world::Stop;

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const THREE_DAYS_US: i64 = 3 * 24 * 3600 * 1_000_000;
const WAIT: Duration = Duration::from_secs(120);
/// The extra time allowed for launching, for elections, and for fetching the outcome.
const SLACK: Duration = Duration::from_secs(5);
const PHASE: Duration = Duration::from_secs(20);

/// Agents begin to wait before the trouble and during it, at every place. The trouble ends within 100 s.
fn require_waits_to_keep_their_length(trouble: impl AsyncFnOnce(&Sim) -> Checked) {
    let sim = &Sim::unobserved(Scenario::calm(3));
    let told = sim.drive(async {
        sim.world().hosts.iter_mut().for_each(|host| host.clock.make_true());
        NODES.into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(SLACK).await;
        let waits = (0..12).map(|number| async move {
            sim.sleep(if number < 6 { Duration::ZERO } else { PHASE + PHASE / 2 }).await;
            wait(sim, number, SLACK).await
        });
        let trouble = async {
            sim.sleep(PHASE).await;
            trouble(sim).await
        };
        try_join(try_join_all(waits), trouble).await.map(drop)
    });
    assert_eq!(told, Ok(()));
}

/// Launches a program, and returns its outcome unless that is late.
async fn outcome_of(
    sim: &Sim,
    source: Source,
    number: u32,
    arguments: Value,
    deadline: Duration,
) -> Option<Arc<Outcome>> {
    let (code, mut client) = (programs::release(source, 0), Client::new(sim));
    let launch = LaunchKey { batch: "sleepers".into(), id: number.to_string().into() };
    let (home, registrar) = (PlaceId(number % 3), sim.map().directory().registrar_of(&launch));
    let terms = Arc::new(Terms {
        launch: launch.clone(),
        home,
        program: code.manifest.hash(),
        limits: Limits::default(),
        tables: None,
        tracing: Default::default(),
        on_failure: Default::default(),
        options: Vec::new(),
    });
    let command = Command::Launch(NewLaunch::new(terms, arguments.to_string().into()));
    client.command_with_code(registrar, command, Some(&code)).await;
    while sim.now() < deadline {
        let follow = Command::Follow { launch: launch.clone(), from: 0, notes_from: 0 };
        if let Reply::Progress { outcome: Some(outcome), .. } = client.command(home, follow).await {
            return Some(outcome);
        }
    }
    None
}

async fn wait(sim: &Sim, number: u32, slack: Duration) -> Checked {
    let how = ["sleep", "receive"][number as usize % 2];
    let (asked_at, deadline) = (sim.now(), sim.now() + WAIT + slack);
    let outcome =
        outcome_of(sim, source!("sleeper"), number, json!([how, WAIT.as_secs()]), deadline).await;
    require!(outcome.is_some(), "{how} {number} has not ended in time");
    let waited = sim.now() - asked_at;
    require!(waited >= WAIT && sim.now() < deadline, "{how} {number} took {waited:?}");
    let seen = outcome.and_then(|it| it.result.as_ref().ok()?.parse::<f64>().ok());
    let error = seen.map(|seen| (sim.world().wall_clock().as_secs_f64() - seen).abs());
    require!(error.is_some_and(|it| it < SLACK.as_secs_f64()), "now() is {error:?} s wrong");
    Ok(())
}

fn jump(sim: &Sim, nodes: &[NodeId], by_us: i64) {
    nodes.iter().for_each(|node| sim.world().host(*node).clock.jump_wall_clock(by_us));
}

async fn restart(sim: &Sim, nodes: &[NodeId], downtime: Duration) -> Checked {
    nodes.iter().try_for_each(|node| sim.world().stop(*node, Stop::Killed))?;
    sim.sleep(downtime).await;
    nodes.iter().try_for_each(|node| sim.world().start(*node))
}

#[test]
fn waits_keep_their_length_while_every_clock_jumps_and_returns() {
    for by_us in [THREE_DAYS_US, -THREE_DAYS_US] {
        require_waits_to_keep_their_length(async |sim| {
            jump(sim, &NODES, by_us);
            sim.sleep(PHASE).await;
            jump(sim, &NODES, -by_us);
            Ok(())
        });
    }
}

#[test]
fn waits_keep_their_length_while_nodes_restart_in_turn_and_one_has_a_wrong_clock() {
    for by_us in [THREE_DAYS_US, -THREE_DAYS_US] {
        for downtime in [Duration::from_millis(10), PHASE / 2] {
            require_waits_to_keep_their_length(async |sim| {
                jump(sim, &NODES[..1], by_us);
                for node in NODES {
                    restart(sim, &[node], downtime).await?;
                    sim.sleep(PHASE - downtime).await;
                }
                jump(sim, &NODES[..1], -by_us);
                Ok(())
            });
        }
    }
}

#[test]
fn the_time_for_which_every_node_was_down_counts_and_a_later_jump_does_not() {
    require_waits_to_keep_their_length(async |sim| {
        sim.sleep(PHASE).await;
        restart(sim, &NODES, PHASE).await?;
        sim.sleep(PHASE).await;
        jump(sim, &NODES, THREE_DAYS_US);
        restart(sim, &NODES[..1], PHASE / 2).await?;
        jump(sim, &NODES, -THREE_DAYS_US);
        Ok(())
    });
}

#[test]
fn no_wait_ends_early_if_every_node_restarts_and_one_clock_is_wrong_before_or_after() {
    for (before_us, after_us) in [(0, THREE_DAYS_US), (-THREE_DAYS_US, THREE_DAYS_US)] {
        for node in NODES {
            require_waits_to_keep_their_length(async |sim| {
                jump(sim, &[node], before_us);
                sim.sleep(PHASE).await;
                NODES.iter().try_for_each(|node| sim.world().stop(*node, Stop::Killed))?;
                jump(sim, &[node], after_us);
                NODES.iter().try_for_each(|node| sim.world().start(*node))?;
                sim.sleep(PHASE).await;
                jump(sim, &[node], -before_us - after_us);
                Ok(())
            });
        }
    }
}

#[test]
fn no_wait_ends_early_if_every_node_restarts_and_every_clock_is_then_ahead() {
    require_waits_to_keep_their_length(async |sim| {
        sim.sleep(PHASE).await;
        NODES.iter().try_for_each(|node| sim.world().stop(*node, Stop::Killed))?;
        jump(sim, &NODES, THREE_DAYS_US);
        NODES.iter().try_for_each(|node| sim.world().start(*node))?;
        sim.sleep(PHASE).await;
        jump(sim, &NODES, -THREE_DAYS_US);
        Ok(())
    });
}

#[test]
fn an_outage_counts_if_any_one_host_stayed_on() {
    for stays_on in NODES {
        require_waits_to_keep_their_length(async |sim| {
            sim.sleep(PHASE).await;
            for node in NODES {
                sim.world()
                    .stop(node, if node == stays_on { Stop::Killed } else { Stop::PowerLost })?;
            }
            jump(sim, &NODES, THREE_DAYS_US);
            sim.sleep(PHASE).await;
            NODES.iter().try_for_each(|node| sim.world().start(*node))?;
            sim.sleep(PHASE).await;
            jump(sim, &NODES, -THREE_DAYS_US);
            Ok(())
        });
    }
}

#[test]
fn a_power_cut_of_every_host_makes_an_idle_places_wait_late_by_little_more_than_the_outage() {
    for nodes in [&NODES[..1], &NODES] {
        let sim = &Sim::unobserved(Scenario::calm(nodes.len() as _));
        let told = sim.drive(async {
            sim.world().hosts.iter_mut().for_each(|host| host.clock.make_true());
            nodes.iter().try_for_each(|node| sim.world().start(*node))?;
            sim.sleep(SLACK).await;
            let trouble = async {
                sim.sleep(4 * PHASE).await;
                nodes.iter().try_for_each(|node| sim.world().stop(*node, Stop::PowerLost))?;
                jump(sim, nodes, THREE_DAYS_US);
                sim.sleep(PHASE).await;
                nodes.iter().try_for_each(|node| sim.world().start(*node))?;
                sim.sleep(PHASE).await;
                jump(sim, nodes, -THREE_DAYS_US);
                Ok(())
            };
            try_join(wait(sim, 0, PHASE + 3 * SLACK), trouble).await.map(drop)
        });
        assert_eq!(told, Ok(()));
    }
}

/// The followers wake to old readings, so the leader that they elect has a clock that is behind the first one's.
#[test]
fn no_wait_ends_early_by_the_clock_of_a_leader_that_was_deposed_before_it_began() {
    const PAUSE: Duration = Duration::from_secs(4);
    let sim = &Sim::unobserved(Scenario::calm(3));
    let (first, others) = (NODES[0], &NODES[1..]);
    let told = sim.drive(async {
        sim.world().hosts.iter_mut().for_each(|host| host.clock.make_true());
        NODES.into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(SLACK).await;
        // These keep the leader sending as the pause begins.
        let earlier = try_join_all((0..60).map(|number| async move {
            sim.sleep(SLACK + number * Duration::from_millis(2) - Duration::from_millis(80)).await;
            wait(sim, number, PHASE).await
        }));
        let trouble = async {
            sim.sleep(SLACK).await;
            others.iter().for_each(|node| sim.world().pause(*node, PAUSE));
            sim.sleep(PAUSE).await;
            let cuts = others.iter().flat_map(|node| [(first, *node), (*node, first)]);
            sim.world().network.cuts.extend(cuts);
            let later = try_join_all((60..120).map(|number| async move {
                sim.sleep((number - 60) * Duration::from_millis(25)).await;
                wait(sim, number, PHASE).await
            }));
            let restarts = async {
                // This is too soon for them to have excluded the first.
                sim.sleep(Duration::from_millis(1600)).await;
                others.iter().try_for_each(|node| sim.world().stop(*node, Stop::Killed))?;
                sim.world().network.cuts.clear();
                sim.sleep(PAUSE / 4).await;
                others.iter().try_for_each(|node| sim.world().start(*node))
            };
            try_join(later, restarts).await
        };
        try_join(earlier, trouble).await.map(drop)
    });
    assert_eq!(told, Ok(()));
}

#[test]
fn a_follower_that_wakes_to_old_readings_makes_no_wait_late() {
    const PAUSE: Duration = Duration::from_secs(4);
    let sim = &Sim::unobserved(Scenario::calm(3));
    let [killed, paused, restarted] = NODES;
    let told = sim.drive(async {
        sim.world().hosts.iter_mut().for_each(|host| host.clock.make_true());
        NODES.into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(SLACK).await;
        let waits = try_join_all((60..66).map(|number| wait(sim, number, PAUSE / 2)));
        // These keep the leaders sending as the pause begins. Some start only after the trouble.
        let others = try_join_all((0..60).map(|number| async move {
            sim.sleep(SLACK + number * Duration::from_millis(2) - Duration::from_millis(200)).await;
            wait(sim, number, PHASE).await
        }));
        let trouble = async {
            sim.sleep(SLACK - Duration::from_millis(100)).await;
            sim.world().pause(paused, PAUSE);
            sim.sleep(PAUSE / 8).await;
            sim.world().stop(killed, Stop::Killed)?;
            restart(sim, &[restarted], Duration::from_millis(10)).await?;
            sim.sleep(2 * PAUSE).await;
            sim.world().start(killed)
        };
        try_join(try_join(waits, others), trouble).await.map(drop)
    });
    assert_eq!(told, Ok(()));
}

/// While the cluster is idle, the followers' readings of the leader's uptime drift seconds ahead.
#[test]
fn no_wait_ends_early_at_a_follower_whose_clock_is_fast_and_has_long_been_idle() {
    for slow in NODES {
        for lives_millis in [1, 2, 3, 5, 8, 20, 100] {
            let sim = &Sim::unobserved(Scenario::calm(3));
            let told = sim.drive(async {
                sim.world().hosts.iter_mut().for_each(|host| host.clock.make_true());
                sim.world().host(slow).clock.rate_percent = 99;
                NODES.into_iter().try_for_each(|node| sim.world().start(node))?;
                sim.sleep(3 * WAIT).await;
                let waits = try_join_all((0..3).map(|number| wait(sim, number, 2 * SLACK)));
                let trouble = async {
                    sim.sleep(Duration::from_millis(lives_millis)).await;
                    sim.world().stop(slow, Stop::Killed)
                };
                try_join(waits, trouble).await.map(drop)
            });
            assert_eq!(told, Ok(()), "{slow}, {lives_millis} ms");
        }
    }
}

#[test]
fn a_lone_node_trusts_no_clock_after_a_restart_and_its_sleeps_still_end() {
    let (sim, node) = (&Sim::unobserved(Scenario::calm(1)), [NodeId(0)]);
    let told = sim.drive(async {
        sim.world().host(node[0]).clock.make_true();
        sim.world().start(node[0])?;
        sim.sleep(SLACK).await;
        let trouble = async {
            for by_us in [THREE_DAYS_US, -THREE_DAYS_US].repeat(2) {
                sim.sleep(PHASE).await;
                sim.world().stop(node[0], Stop::Killed)?;
                jump(sim, &node, by_us);
                sim.world().start(node[0])?;
            }
            Ok(())
        };
        try_join(wait(sim, 0, PHASE + SLACK), trouble).await.map(drop)
    });
    assert_eq!(told, Ok(()));
}

#[test]
fn steps_keep_the_order_of_their_times_while_clocks_differ_and_leaders_change() {
    for (seed, skew_max_us) in (0..).zip([5_000, 80_000, 1_900_000].repeat(4)) {
        let mut scenario = Scenario::calm(3);
        Arc::make_mut(&mut scenario.map).initial_tables = vec!["scratch".into()];
        let (sim, mut random) = (&Sim::unobserved(scenario), Random::new(seed));
        let told = sim.drive(async {
            sim.world().hosts.iter_mut().for_each(|host| host.clock.make_true());
            NODES.into_iter().try_for_each(|node| sim.world().start(node))?;
            sim.sleep(SLACK).await;
            let chronicle = async {
                let outcome =
                    outcome_of(sim, source!("chroniclers"), 0, json!([12, 40]), 2 * WAIT).await;
                let result = outcome
                    .as_ref()
                    .map(|it| it.result.as_deref().map_err(|it| &it.failure.traceback));
                require!(result == Some(Ok("480")), "{result:?}");
                Ok(())
            };
            let trouble = async {
                let mut skews_us = [0; NODES.len()];
                for _ in 0..8 {
                    for (node, skew_us) in NODES.into_iter().zip(&mut skews_us) {
                        let next_us = random.number(0..=skew_max_us) as i64;
                        jump(sim, &[node], next_us - std::mem::replace(skew_us, next_us));
                    }
                    sim.sleep(random.millis(300..=3000)).await;
                    restart(sim, &[random.pick(&NODES)], random.millis(10..=2000)).await?;
                }
                Ok(())
            };
            try_join(chronicle, trouble).await.map(drop)
        });
        assert_eq!(told, Ok(()), "seed {seed}");
    }
}
