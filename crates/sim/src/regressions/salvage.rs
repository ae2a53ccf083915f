//! A replica of a lost place survives.

use futures_util::future::join;
use waypoint_node::Request;
use waypoint_place::{InspectQuery, State, View};

use super::*;
use crate::programs::{Source, release, source};
use crate::world::Stop;

/// Its replicas are at n4, n5 and n6.
const DOOMED: PlaceId = PlaceId(4);
const LEADER: NodeId = NodeId(4);

async fn lose(sim: &Sim, place: PlaceId) -> Checked {
    edit(sim, Edit::DeclareLost(place)).await?;
    sim.sleep(SECOND).await;
    wait_until(sim, "loss recovery ends", || sim.map().loss_recovery.is_none()).await
}

async fn survive_as_a_deposed_leader(sim: &Sim, restarts: bool) -> Checked {
    // This place is at both n4 and n5 too, so it would be held up by the same faults.
    lose(sim, PlaceId(3)).await?;
    require!(leads(sim, LEADER, DOOMED), "another node leads");
    let cut_off_before_the_last_step = async {
        let is_asleep = |status: Status| {
            status.led.iter().any(|led| led.place == DOOMED && led.summary.agents == 1)
        };
        wait_until(sim, "the agent sleeps", || is_asleep(status(sim, LEADER))).await?;
        sim.sleep(SECOND * 9 / 10).await;
        isolate(sim, &[LEADER]);
        Checked::Ok(())
    };
    let code = release(source!("lottery"), 0);
    let (real, cut) =
        join(run_agent(sim, DOOMED, &code, "[1]"), cut_off_before_the_last_step).await;
    cut?;
    for node in [NodeId(5), NodeId(6)] {
        sim.world().host(node).is_written_off = true;
        sim.world().stop(node, Stop::PowerLost)?;
    }
    if restarts {
        sim.world().stop(LEADER, Stop::PowerLost)?;
        sim.world().start(LEADER)?;
    }
    heal(sim);
    lose(sim, DOOMED).await?;
    let results = Command::Results { batch: "batch".into(), from: 0, wait: false };
    let reply = Client::new(sim).command(DOOMED, results).await;
    let is_honest = matches!(&reply, Reply::Results(results)
        if matches!(&results.outcomes[..], [outcome] if outcome.result.is_err() || *outcome == real));
    require!(is_honest, "it ended with {:?}, and now has {reply:?}", real.result);
    Ok(())
}

#[test]
fn the_last_place_can_be_given_up_when_every_place_is_beyond_repair() {
    run(
        || cluster(3, 2),
        async |sim| {
            let last = PlaceId(1);
            let outcome = run_agent(sim, last, &release(source!("lottery"), 0), "[1]").await;
            sim.sleep(3 * SECOND).await;
            for node in [N1, N2] {
                sim.world().host(node).is_written_off = true;
                sim.world().stop(node, Stop::PowerLost)?;
            }
            sim.world().agreed_losses = vec![PLACE, last];
            for node in [N1, N2] {
                let may_lose = sim.map().groups().collect();
                sim.ask(N0, Request::ForceRemoval { node, may_lose }, SECOND).await;
            }
            for _ in 0..2 {
                let node = add_node(sim).await?;
                sim.world().start(node)?;
            }
            edit(sim, Edit::DeclareLost(PLACE)).await?;
            sim.sleep(3 * SECOND).await;
            let add = Edit::AddPlace { name: "fresh".to_owned(), region: None, up: [].into() };
            edit(sim, add).await?;
            sim.sleep(3 * SECOND).await;
            require!(sim.map().loss_recovery.is_some(), "the recovery ended without a place");
            lose(sim, last).await?;
            require!(results_of(sim, last).await == [outcome], "the outcome has changed");
            Ok(())
        },
    );
}

#[test]
fn a_step_that_a_deposed_leader_never_committed_gives_no_outcome() {
    run(|| cluster(9, 5), async |sim| survive_as_a_deposed_leader(sim, false).await);
}

#[test]
fn a_step_that_a_deposed_leader_never_committed_gives_no_outcome_after_a_restart() {
    run(|| cluster(9, 5), async |sim| survive_as_a_deposed_leader(sim, true).await);
}

async fn results_of(sim: &Sim, home: PlaceId) -> Vec<Arc<Outcome>> {
    let results = Command::Results { batch: "batch".into(), from: 0, wait: false };
    match Client::new(sim).command(home, results).await {
        Reply::Results(results) => results.outcomes,
        reply => panic!("the results are {reply:?}"),
    }
}

/// The power goes at the moment when the owner has the outcome, which a long poll gives without a record.
#[test]
fn an_outcome_that_was_read_stays_whenever_the_leader_returns() {
    for is_late in [false, true] {
        let script = async |sim: &Sim| {
            lose(sim, PlaceId(3)).await?;
            let read = async {
                let poll = Command::Results { batch: "batch".into(), from: 0, wait: true };
                let mut client = Client::new(sim);
                loop {
                    let reply = client.command(DOOMED, poll.clone()).await;
                    if let Reply::Results(results) = reply
                        && !results.outcomes.is_empty()
                    {
                        return results.outcomes;
                    }
                }
            };
            let code = release(source!("lottery"), 0);
            launch_agent(sim, DOOMED, &code, "[1]").await;
            let real = read.await;
            require!(leads(sim, LEADER, DOOMED), "another node leads");
            for node in [LEADER, NodeId(5), NodeId(6)] {
                sim.world().host(node).is_written_off = node != LEADER;
                sim.world().stop(node, Stop::PowerLost)?;
            }
            if is_late {
                lose(sim, DOOMED).await?;
                require!(results_of(sim, DOOMED).await == real, "it is lost with the replicas");
            }
            sim.world().start(LEADER)?;
            lose(sim, DOOMED).await?;
            let is_salvaged =
                || !sim.world().host(LEADER).disk.durable.groups.contains_key(&DOOMED.into());
            wait_until(sim, "the replica is deleted", is_salvaged).await?;
            let now = results_of(sim, DOOMED).await;
            require!(now == real, "it ended with {real:?}, and now has {now:?}");
            Ok(())
        };
        run(|| cluster(9, 5), script);
    }
}

#[test]
fn a_place_that_was_alone_hides_no_launch_once_the_coordinator_has_had_it_send_its_copies() {
    run(
        || cluster(3, 1),
        async |sim| {
            run_agent(sim, PLACE, &release(source!("lottery"), 0), "[0]").await;
            let up = sim.nodes().into_iter().collect();
            edit(sim, Edit::AddPlace { name: "annex".to_owned(), region: None, up }).await?;
            let is_delivered = || sim.map().places.len() == 2 && !sim.map().places[0].owes_copies;
            wait_until(sim, "the copies are delivered", is_delivered).await?;
            let is_known = |_, state: &State| state.known_launches().count() > 0;
            let knows = |node| sim.world().host(node).node()?.with_replica(PlaceId(1), is_known);
            require!(sim.nodes().into_iter().any(|it| knows(it) == Some(true)), "there is no copy");
            lose(sim, PLACE).await?;
            require!(!sim.map().places[0].hides_launches, "the batch is in doubt");
            Ok(())
        },
    );
}

async fn is_in_doubt(sim: &Sim, home: PlaceId, batch: &str) -> bool {
    let results = Command::Results { batch: batch.into(), from: 0, wait: false };
    match Client::new(sim).command(home, results).await {
        Reply::Results(results) => results.may_be_incomplete,
        reply => panic!("the results are {reply:?}"),
    }
}

/// One stand-in is a place that was added after the two losses, and so took no part in their recovery.
#[test]
fn the_loss_of_a_stand_in_leaves_in_doubt_only_the_batches_that_were_so_before() {
    let script = async |sim: &Sim| {
        let code = release(source!("lottery"), 0);
        run_agent(sim, PLACE, &code, "[0]").await;
        edit(sim, Edit::DeclareLost(PlaceId(2))).await?;
        lose(sim, PlaceId(3)).await?;
        require!(is_in_doubt(sim, PlaceId(3), "batch").await, "the two losses did not overlap");
        let up = sim.nodes().into_iter().collect();
        edit(sim, Edit::AddPlace { name: "annex".to_owned(), region: None, up }).await?;
        launch_in(sim, "later", PLACE, &code, "[0]").await;
        for stand_in in [4, 5, 6] {
            lose(sim, PlaceId(stand_in)).await?;
            for home in 2..=stand_in {
                require!(
                    is_in_doubt(sim, PlaceId(home), "batch").await,
                    "the doubt was lost with {stand_in}"
                );
                require!(
                    !is_in_doubt(sim, PlaceId(home), "later").await,
                    "the loss of {stand_in} hid launches"
                );
            }
        }
        Ok(())
    };
    run(|| cluster(3, 6), script);
}

/// The added place is the witness of one batch and the home of the other, and must tell them apart.
#[test]
fn a_batch_stays_in_doubt_when_only_places_that_were_added_since_are_left() {
    let script = async |sim: &Sim| {
        let code = release(source!("lottery"), 0);
        let registrar = sim.map().directory().registrar_of(&key_in("batch"));
        let [home, last] = [1, 2].map(|step| PlaceId((registrar.0 + step) % 3));
        run_agent(sim, home, &code, "[0]").await;
        edit(sim, Edit::DeclareLost(last)).await?;
        lose(sim, home).await?;
        require!(is_in_doubt(sim, home, "batch").await, "the two losses did not overlap");
        let up = sim.nodes().into_iter().collect();
        edit(sim, Edit::AddPlace { name: "annex".to_owned(), region: None, up }).await?;
        let is_delivered =
            || sim.map().places.len() == 4 && sim.map().places_with_copies_due().count() == 0;
        wait_until(sim, "the copies are delivered", is_delivered).await?;
        launch_in(sim, "later", PlaceId(3), &code, "[0]").await;
        sim.sleep(SECOND).await;
        lose(sim, registrar).await?;
        require!(is_in_doubt(sim, home, "batch").await, "the doubt was lost");
        require!(!is_in_doubt(sim, home, "later").await, "a newer batch is in doubt");
        Ok(())
    };
    run(|| cluster(3, 3), script);
}

fn key_in(batch: &str) -> LaunchKey {
    LaunchKey { batch: batch.into(), id: "a".into() }
}

/// Only the replicas of the two lost places know of the batch, so the loss recovery cannot list it.
#[test]
fn a_batch_that_only_a_replica_names_is_in_doubt_after_two_losses_and_not_after_one() {
    let script = async |sim: &Sim| {
        let code = release(source!("lottery"), 0);
        let registrar = sim.map().directory().registrar_of(&key_in("batch"));
        let after = |step| PlaceId((registrar.0 + step) % 5);
        let (home, stand_in, other) = (after(1), after(2), after(4));
        run_agent(sim, home, &code, "[0]").await;
        edit(sim, Edit::DeclareLost(registrar)).await?;
        lose(sim, home).await?;
        sim.sleep(5 * SECOND).await;
        require!(results_of(sim, home).await.len() == 1, "the launch was not salvaged");
        require!(is_in_doubt(sim, home, "batch").await, "its batch is not in doubt");

        launch_in(sim, "later", other, &code, "[0]").await;
        for place in [stand_in, other] {
            lose(sim, place).await?;
            sim.sleep(5 * SECOND).await;
            require!(is_in_doubt(sim, home, "batch").await, "the doubt was lost with {place:?}");
            require!(!is_in_doubt(sim, place, "later").await, "the loss of {place:?} hid launches");
        }
        Ok(())
    };
    run(|| cluster(3, 5), script);
}

fn has_its_replica(sim: &Sim, node: NodeId) -> bool {
    sim.world().host(node).disk.durable.groups.contains_key(&DOOMED.into())
}

#[test]
fn a_replica_stays_on_disk_while_its_salvage_lasts_and_its_outcomes_survive_restarts() {
    run(
        || cluster(9, 5),
        async |sim| {
            let real = run_agent(sim, DOOMED, &release(source!("lottery"), 0), "[0]").await;
            sim.sleep(SECOND).await;
            // The stand-in is at n0, n1 and n2.
            let holders = [LEADER, NodeId(5), NodeId(6)];
            [N1, N2].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
            edit(sim, Edit::DeclareLost(DOOMED)).await?;
            for seconds in [5, 60] {
                sim.sleep(seconds * SECOND).await;
                for node in holders {
                    require!(has_its_replica(sim, node), "after {seconds} s, {node} has none");
                    sim.world().stop(node, Stop::PowerLost)?;
                    sim.world().start(node)?;
                }
            }
            [N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            lose(sim, DOOMED).await?;
            let results = Command::Results { batch: "batch".into(), from: 0, wait: false };
            let reply = Client::new(sim).command(DOOMED, results).await;
            let is_kept = matches!(&reply, Reply::Results(it) if it.outcomes == [real]);
            require!(is_kept, "its results are {reply:?}");
            wait_until(sim, "the copy is deleted", || !has_its_replica(sim, LEADER)).await
        },
    );
}

#[test]
fn a_launch_that_is_done_without_what_its_lost_child_had_printed_says_so() {
    lose_a_child_that_has_printed(|outcome| outcome.result.is_ok() && outcome.may_lack_output());
}

#[test]
fn a_line_that_may_follow_from_a_lost_childs_last_is_after_the_gap() {
    lose_a_child_that_has_printed(|outcome| outcome.output_around_gap() == ("", "gone\n"));
}

fn lose_a_child_that_has_printed(is_right: fn(&waypoint_place::Outcome) -> bool) {
    let text = "
from waypoint import sleep, spawn, travel
def child():
    travel('depot-4')
    sleep(5)
    print('a finding')
    sleep(3600)
def main():
    try: spawn(child).join()
    except Exception: return print('gone') or 'without it'
";
    let script = async |sim: &Sim| {
        lose(sim, PlaceId(3)).await?;
        let holders = [LEADER, NodeId(5), NodeId(6)];
        let lose_after_it_has_printed = async {
            let has_child = || {
                status(sim, LEADER)
                    .led
                    .iter()
                    .any(|it| it.place == DOOMED && it.summary.agents == 1)
            };
            wait_until(sim, "the child has arrived", has_child).await?;
            sim.sleep(SECOND).await;
            isolate(sim, &holders);
            sim.sleep(10 * SECOND).await;
            for node in holders {
                sim.world().host(node).is_written_off = true;
                sim.world().stop(node, Stop::PowerLost)?;
            }
            lose(sim, DOOMED).await
        };
        let code = release(Source { name: "lost_child", text }, 0);
        let (outcome, lost) =
            join(run_agent(sim, PLACE, &code, "[]"), lose_after_it_has_printed).await;
        lost?;
        require!(is_right(&outcome), "{outcome:?}");
        Ok(())
    };
    run(|| cluster(9, 5), script);
}

#[test]
fn a_replica_is_kept_until_the_stand_in_has_room_for_its_states() {
    let text = "def main():\n    cargo = 'x' * 3_000_000\n    1 / 0\n";
    let scenario = || cluster(9, 5);
    run(scenario, async |sim| {
        sim.world().report_disk_sizes(23 << 20);
        let (code, stand_in) = (release(Source { name: "heavy", text }, 0), PlaceId(0));
        let real = run_agent(sim, DOOMED, &code, "[]").await;
        launch_in(sim, "other", stand_in, &code, "[]").await;
        sim.sleep(5 * SECOND).await;
        lose(sim, DOOMED).await?;
        let has_state = async || {
            let launch = LaunchKey { batch: "batch".into(), id: "a".into() };
            let query = Box::new(InspectQuery::SavedState { launch, child: None, from: 0 });
            let reply = Client::new(sim).command(DOOMED, Command::Inspect(query)).await;
            matches!(reply, Reply::View(view) if matches!(*view, View::SavedState(Some(_))))
        };
        sim.sleep(60 * SECOND).await;
        require!(results_of(sim, DOOMED).await == [real.clone()], "the outcome has changed");
        require!(!has_state().await, "the stand-in took a state that it had no room for");
        require!(has_its_replica(sim, LEADER), "the replica was deleted");
        Client::new(sim).command(stand_in, Command::Forget("other".into())).await;
        let is_kept = || (4..7).any(|node| has_its_replica(sim, NodeId(node)));
        wait_until(sim, "the copies are deleted", || !is_kept()).await?;
        require!(has_state().await, "the state is lost");
        require!(results_of(sim, DOOMED).await == [real], "the outcome has changed");
        Ok(())
    });
}

/// In the seeds of `--approvals`, a replica of the home nearly always survives to show its mail.
#[test]
fn a_launch_does_not_run_on_without_its_message_if_no_replica_survives() {
    const SECOND_PLACE: PlaceId = PlaceId(3);
    let script = async |sim: &Sim| {
        let (mut client, code) = (Client::new(sim), release(source!("approval"), 0));
        let launch = LaunchKey { batch: "batch".into(), id: "a".into() };
        launch_agent(sim, DOOMED, &code, r#"["depot-0", 60]"#).await;
        let known = waypoint_place::KnownLaunch::with_mail(launch.clone(), DOOMED);
        let (sender, json) = ("owner".into(), "true".into());
        let message = waypoint_place::OwnerMessage { launch, sender, number: 1, json };
        client.command(DOOMED, Command::Send(Box::new(message))).await;
        client.command(SECOND_PLACE, Command::Witness(known)).await;
        lose(sim, SECOND_PLACE).await?;
        for node in [LEADER, NodeId(5), NodeId(6)] {
            sim.world().host(node).is_written_off = true;
            sim.world().stop(node, Stop::PowerLost)?;
        }
        lose(sim, DOOMED).await?;
        let outcome = run_agent(sim, DOOMED, &code, r#"["depot-0", 60]"#).await;
        require!(outcome.result.is_err(), "it has returned {:?}", outcome.result);
        Ok(())
    };
    run(|| cluster(9, 5), script);
}
