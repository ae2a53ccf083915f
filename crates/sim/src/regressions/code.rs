//! A node frees a program that nothing uses any more, although a packet or a disk may still name it.

use std::sync::Arc;

use waypoint_node::{Edit, Request};

use super::*;
use crate::programs::{Source, release, source};
use crate::world::{Stop, Weather};

fn freeing_code_soon(nodes: u32) -> Scenario {
    let mut scenario = cluster(nodes, 1);
    scenario.settings.code_kept_for = 2 * SECOND;
    scenario
}

/// Gives the program to the place's nodes directly, so that no packet carries it.
async fn upload(sim: &Sim) -> Arc<Release> {
    let code = release(source!("sleeper"), 0);
    for node in [N0, N1, N2] {
        let modules = code.modules.iter().map(|module| module.bytes().clone()).collect();
        sim.ask(node, Request::PutProgram { manifest: code.manifest.clone(), modules }, SECOND)
            .await;
    }
    code
}

async fn wait_until_the_code_is_freed(sim: &Sim) -> Checked {
    let is_freed = || {
        sim.nodes().into_iter().for_each(|node| sim.world().want_checkpoints(node));
        sim.nodes().into_iter().all(|node| status(sim, node).programs == 0)
    };
    wait_until(sim, "the code is freed", is_freed).await
}

#[test]
fn a_late_copy_of_an_append_whose_code_is_freed_everywhere_holds_up_no_follower() {
    run(
        || freeing_code_soon(3),
        async |sim| {
            let (code, delay) = (upload(sim).await, 40 * SECOND);
            let copies_arrive_at = sim.now() + delay;
            sim.world().network.weather.push(Weather::LateCopies { delay });
            run_agent(sim, PLACE, &code, r#"["sleep", 1]"#).await;
            sim.world().network.weather.clear();
            wait_until_the_code_is_freed(sim).await?;
            require!(
                sim.now() < copies_arrive_at,
                "the copies came while the code was still there"
            );

            sim.sleep(copies_arrive_at - sim.now()).await;
            for _ in 0..50 {
                sim.sleep(SECOND / 10).await;
                sim.at_most(10 * SECOND, write(sim, PLACE)).await.ok_or("a write was held up")?;
            }
            let last_index = |node| sim.world().host(node).disk.last_index(PLACE.into());
            let (end, since) = (last_index(N0), sim.now());
            wait_until(sim, "the followers catch up", || last_index(N1).min(last_index(N2)) >= end)
                .await?;
            require!(sim.now() - since < SECOND, "a follower was held up");
            Ok(())
        },
    );
}

#[test]
fn a_replica_that_is_moving_away_keeps_the_code_that_its_disk_names() {
    run(
        || freeing_code_soon(4),
        async |sim| {
            run_agent(sim, PLACE, &*upload(sim).await, r#"["sleep", 0]"#).await;
            // n3 is the only node that can take n1's replica, and hears nothing from n1.
            sim.world().network.cuts.push((N1, N3));
            edit(sim, Edit::DrainNode(N1)).await?;
            wait_until(sim, "the move begins", || sim.map().depends_on(PLACE, N3)).await?;
            sim.sleep(SECOND / 100).await;
            sim.world().pause(N3, 20 * SECOND);
            sim.sleep(15 * SECOND).await;

            let stored = sim.world().host(N1).disk.durable.groups.get(&PLACE.into()).cloned();
            let entries = stored.ok_or("the move has ended too soon")?.entries;
            require!(entries.iter().any(|it| !it.programs.is_empty()), "the disk names no code");
            require!(status(sim, N1).programs == 1, "the code was freed");
            sim.world().stop(N1, Stop::Killed)?;
            sim.world().start(N1)?;
            heal(sim);
            wait_until_arranged(sim).await
        },
    );
}

#[test]
fn a_node_refuses_a_program_that_does_not_fit_beside_the_others_until_those_are_freed() {
    let first = release(source!("castaways"), 0);
    let program_bytes =
        waypoint_machine::Program::link(&first.modules).unwrap().size_bytes() as u64;
    let scenario = || {
        let mut scenario = freeing_code_soon(3);
        scenario.settings.code_kept_for = 15 * SECOND;
        scenario.settings.memory_bytes = Some(10 * program_bytes);
        scenario
    };
    run(scenario, async |sim| {
        let is_taken = async |version| {
            let code = release(source!("castaways"), version);
            let modules = code.modules.iter().map(|module| module.bytes().clone()).collect();
            let request = Request::PutProgram { manifest: code.manifest.clone(), modules };
            let response = sim.ask(N0, request, SECOND).await;
            matches!(response, Some(waypoint_node::Response::ProgramStored { .. }))
        };
        require!(is_taken(0).await && is_taken(1).await, "a program that fits was refused");
        require!(!is_taken(2).await, "a program that does not fit was taken");
        wait_until_the_code_is_freed(sim).await?;
        require!(is_taken(2).await, "the room has not come back");
        Ok(())
    });
}

#[test]
fn a_node_takes_more_versions_of_a_small_program_than_it_can_have_linked() {
    let first = release(source!("castaways"), 0);
    let program_bytes =
        waypoint_machine::Program::link(&first.modules).unwrap().size_bytes() as u64;
    let scenario = || {
        let mut scenario = freeing_code_soon(3);
        scenario.settings.code_kept_for = 600 * SECOND;
        scenario.settings.memory_bytes = Some(33 * program_bytes);
        scenario
    };
    run(scenario, async |sim| {
        for version in 0..20 {
            let code = release(source!("castaways"), version);
            let modules = code.modules.iter().map(|module| module.bytes().clone()).collect();
            let request = Request::PutProgram { manifest: code.manifest.clone(), modules };
            let response = sim.ask(N0, request, SECOND).await;
            let is_taken = matches!(response, Some(waypoint_node::Response::ProgramStored { .. }));
            require!(is_taken, "version {version} was refused");
        }
        Ok(())
    });
}

/// To fetch them one at a time would take longer than any of them is kept unused.
#[test]
fn an_emptied_replica_fetches_each_of_many_programs_once_over_a_long_link() {
    const PROGRAMS: u64 = 80;
    const EDITION: &str =
        "import release, waypoint\ndef main():\n    waypoint.sleep(1000 + release.VERSION)\n";
    run(
        || freeing_code_soon(3),
        async |sim| {
            for version in 0..PROGRAMS {
                let code = release(Source { name: "edition", text: EDITION }, version);
                let launch = LaunchKey { batch: "batch".into(), id: version.to_string().into() };
                let (program, limits, tracing) =
                    (code.manifest.hash(), Limits::default(), Default::default());
                let terms = Terms {
                    launch,
                    home: PLACE,
                    program,
                    limits,
                    tables: None,
                    tracing,
                    on_failure: Default::default(),
                    options: Vec::new(),
                };
                let arguments = "[]".into();
                let launch = Command::Launch(NewLaunch::new(Arc::new(terms), arguments));
                Client::new(sim).command_with_code(PLACE, launch, Some(&code)).await;
            }
            sim.sleep(SECOND).await;
            sim.world().stop(N2, Stop::PowerLost)?;
            sim.world().host(N2).disk.durable = Default::default();
            sim.world().host(N2).disk.is_bad = true;
            sim.world().network.distances.extend([N0, N1].map(|it| ((it, N2), SECOND / 10)));
            sim.world().start(N2)?;
            sim.sleep(8 * SECOND).await;
            let Status { recovering, programs, .. } = status(sim, N2);
            require!(recovering == 0 && programs == PROGRAMS, "it has only {programs} programs");
            let (fetches, modules) = (status(sim, N2).counters.code_fetches, PROGRAMS * 3);
            require!(fetches < modules, "it has fetched {fetches} modules");
            Ok(())
        },
    );
}

#[test]
fn the_followers_of_a_large_place_free_a_program_that_its_last_entries_name() {
    // A deferred acknowledgement would cause one more append, which tells the follower that all have the entries.
    let without_deferral = || {
        let mut scenario = freeing_code_soon(3);
        scenario.settings.deferral_max = Default::default();
        scenario
    };
    run(without_deferral, async |sim| {
        let request = Request::Command { place: PLACE, command: Command::OpenSession };
        let Some(waypoint_node::Response::Reply(waypoint_place::Reply::Session(session))) =
            sim.ask(N0, request, SECOND).await
        else {
            return Err("no session was opened".to_owned());
        };
        let once = Some(waypoint_place::Once { session, number: 1 });
        let put = |row| waypoint_machine::TableOperation::Put {
            key: format!("{row}"),
            value: format!("\"{}\"", "x".repeat(600_000)),
        };
        let (name, operations) = ("inventory".into(), (0..2).map(put).collect());
        let command = Command::Table { name, operations, once };
        let response = sim.ask(N0, Request::Command { place: PLACE, command }, 10 * SECOND).await;
        let has_rows = status(sim, N0).led.iter().any(|it| it.summary.rows >= 2);
        require!(has_rows, "the write was answered with {response:?}");
        let code = upload(sim).await;
        run_agent(sim, PLACE, &code, r#"["sleep", 0]"#).await;
        sim.sleep(90 * SECOND).await;
        let kept = sim.nodes().into_iter().map(|node| status(sim, node).programs).sum::<u64>();
        require!(kept == 0, "{kept} nodes have kept the program");
        Ok(())
    });
}

#[test]
fn code_is_kept_for_an_agent_whose_image_is_slow_to_reach_a_distant_follower() {
    require_arrival_despite(|sim| sim.world().network.bytes_per_second = 500_000);
}

#[test]
fn code_is_kept_for_an_agent_whose_image_is_lost_on_its_way_to_a_distant_follower() {
    require_arrival_despite(|sim| {
        let replicas = sim.map().replicas(PlaceId(3)).to_vec();
        let cuts = replicas[1..].iter().map(|to| (replicas[0], *to, waypoint_node::Lane::Bulk));
        sim.world().network.lasting_cuts.extend(cuts);
    });
}

fn require_arrival_despite(fault: impl Fn(&Sim)) {
    let text = "from waypoint import travel\n\
                def main():\n    cargo = 'x' * 2_000_000\n    travel('depot-3')\n    return len(cargo)\n";
    // Only the agent may bring the code to n3.
    let keeps_n3_apart = |scenario: &Scenario| {
        let launch = LaunchKey { batch: "batch".into(), id: "a".into() };
        let places = [PLACE, scenario.map.directory().registrar_of(&launch)];
        !places.iter().any(|place| scenario.map.replicas(*place).contains(&N3))
    };
    let scenario = || {
        let mut scenario = (6..20).map(|size| cluster(size, size)).find(keeps_n3_apart).unwrap();
        scenario.settings.code_kept_for = SECOND;
        scenario
    };
    run(scenario, async |sim| {
        for node in sim.nodes() {
            let links = sim.nodes().into_iter().map(|to| ((node, to), SECOND / 100));
            sim.world().network.distances.extend(links);
            sim.world().stop(node, Stop::Killed)?;
            sim.world().start(node)?;
        }
        sim.sleep(10 * SECOND).await;
        require!(leads(sim, N3, PlaceId(3)), "another node leads");
        fault(sim);
        let code = release(Source { name: "heavy guest", text }, 0);
        let outcome = sim.at_most(30 * SECOND, run_agent(sim, PLACE, &code, "[]")).await;
        require!(outcome.as_ref().is_some_and(|it| it.result.is_ok()), "it ended with {outcome:?}");
        Ok(())
    });
}
