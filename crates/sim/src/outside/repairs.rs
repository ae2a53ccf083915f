//! The carrier keeps its record while an operator restores the cluster, or has held agents ask again.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select;
use serde_json::{Value, json};
use waypoint_node::{BackupEdit, Edit};
use waypoint_place::outside::Binding;
use waypoint_place::{
    Command, Detail, HoldCommand, LaunchKey, NewLaunch, OnFailure, PlaceId, Retries, Selection,
    Terms,
};

use super::carrier::Carrier;
use super::{BATCH, Resources, bind_one, follow, host};
use crate::check::{Checked, require};
use crate::clients::Client;
use crate::clients::backups::{restore, take_backup};
use crate::clients::mender::held_launch;
use crate::programs::{release, source};
use crate::regressions::{cluster, run};
use crate::sim::Sim;

const PLACE: PlaceId = PlaceId(0);
const ORDERS: usize = 12;
/// Longer than the agents' deadline.
const LONG: Duration = Duration::from_secs(70);

fn launches() -> impl Iterator<Item = LaunchKey> {
    (0..ORDERS)
        .map(|number| LaunchKey { batch: BATCH.into(), id: format!("order-{number}").into() })
}

async fn bind(sim: &Sim, also_declining: &[u16]) -> Checked {
    let [_, (name, mut binding)]: [(_, Binding); 2] = Carrier::bindings();
    binding.manners.retry_on.extend(also_declining);
    bind_one(&mut Client::new(sim), PLACE, name, binding).await
}

/// Every other agent sleeps for so many seconds before it calls.
async fn launch_all(sim: &Sim, delay: usize) {
    let code = release(source!("bookers"), 0);
    for (number, launch) in launches().enumerate() {
        let registrar = sim.map().directory().registrar_of(&launch);
        let arguments = json!([&*launch.id, number % 2 * delay]).to_string();
        let terms = Terms {
            launch,
            home: PLACE,
            program: code.manifest.hash(),
            limits: Default::default(),
            tables: None,
            tracing: Default::default(),
            on_failure: OnFailure::Hold,
            options: Vec::new(),
        };
        let command = Command::Launch(NewLaunch::new(Arc::new(terms), arguments.into()));
        Client::new(sim).command_with_code(registrar, command, Some(&code)).await;
    }
}

/// Returns how many are in doubt.
async fn judge(sim: &Sim, carrier: &Carrier) -> Result<usize, String> {
    let mut doubts = 0;
    for launch in launches() {
        let outcome = follow(sim, &launch, PLACE).await?;
        let json = outcome.result.as_ref().map_err(|it| it.failure.traceback.clone())?;
        let answer: Value = serde_json::from_str(json).map_err(|it| it.to_string())?;
        carrier.check_answer(&launch.id, &answer)?;
        doubts += usize::from(answer == "in doubt");
    }
    Ok(doubts)
}

async fn serving(
    sim: &Sim,
    resources: &Resources,
    script: impl Future<Output = Checked>,
) -> Checked {
    select(pin!(host::serve(sim, resources)), pin!(script)).await.factor_first().0
}

#[test]
fn no_call_of_a_restored_cluster_times_out_after_the_original_has_made_it() {
    run(
        || cluster(3, 2),
        async |sim| {
            let (resources, links) = (&Resources::default(), Cell::new(0));
            let original = async {
                bind(sim, &[]).await?;
                launch_all(sim, 30).await;
                let (backup, ()) = take_backup(sim, &mut sim.random(), &links, || ()).await;
                require!(judge(sim, &resources.carrier).await? == 0, "a first call is in doubt");
                resources.carrier.forget_times();
                restore(sim, &mut sim.random(), &backup, links.get(), async |restored| {
                    restored.sleep(LONG).await;
                    // The carrier declines all calls, whether they were waiting or are made afresh.
                    resources.carrier.forbids_repeats.set(true);
                    bind(restored, &[403]).await?;
                    let resuming = async {
                        _ = Client::new(restored).try_edit(&Edit::Backup(BackupEdit::Resume)).await;
                        let doubts = judge(restored, &resources.carrier).await?;
                        require!(doubts > ORDERS / 2, "no call was waiting in the backup");
                        Ok(())
                    };
                    serving(restored, resources, resuming).await
                })
            };
            serving(sim, resources, original).await
        },
    );
}

#[test]
fn a_call_that_is_asked_again_after_a_lost_answer_keeps_its_key_and_never_times_out() {
    for goes_on_forbidding in [false, true] {
        run(
            || cluster(3, 2),
            async |sim| {
                let (resources, mut client) = (&Resources::default(), Client::new(sim));
                let repairing = async {
                    resources.carrier.forbids_repeats.set(true);
                    bind(sim, &[]).await?;
                    launch_all(sim, 0).await;
                    sim.sleep(LONG).await;
                    resources.carrier.forbids_repeats.set(goes_on_forbidding);
                    bind(sim, &[403]).await?;
                    for launch in launches() {
                        let selection = Selection { request: Some(1), ..launch.into() };
                        let held =
                            held_launch(&mut client, PLACE, &selection, Detail::Reports).await;
                        let launches =
                            vec![held.ok_or("it is not held")?.retry(Default::default())];
                        let command = HoldCommand::AskAgain(Retries { selection, launches });
                        client.command(PLACE, command.into()).await;
                    }
                    let doubts = judge(sim, &resources.carrier).await?;
                    require!(
                        doubts == ORDERS * usize::from(goes_on_forbidding),
                        "{doubts} are in doubt"
                    );
                    Ok(())
                };
                serving(sim, resources, repairing).await
            },
        );
    }
}
