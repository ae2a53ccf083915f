//! A backup overlaps each operation on the map, and is then restored.

use std::cell::Cell;

use futures_util::future::join;
use waypoint_node::{AccessEdit, BackupEdit, TokenHash};
use waypoint_place::{VERSION, VERSION_14};

use super::*;
use crate::clients::backups::{restore, take_backup};
use crate::programs::{release, source};

const HOME: PlaceId = PlaceId(2);

fn operations() -> Vec<Edit> {
    let up = [N0, N1, N2, N3].into();
    vec![
        Edit::Retire { place: HOME, drops_tables: true },
        Edit::DeclareLost(HOME),
        Edit::BeginAudit([HOME].into()),
        Edit::AddPlace { name: "annex".to_owned(), region: None, up },
        Edit::AddNode(node_entry(4)),
        Edit::DrainNode(N2),
        Edit::PresumeDead(N2),
        Edit::ForceRemoval { node: N3, may_lose: [].into() },
        Edit::ReachGeneration { name: "prices".into(), generation: 1 },
        Edit::Access(AccessEdit::Grant(
            TokenHash([1; 32]),
            waypoint_node::Owner {
                name: "owner".into(),
                tables: None,
                ceilings: Limits::default(),
                terms: Default::default(),
            },
            waypoint_node::SealKey([1; 32]),
            Default::default(),
        )),
        Edit::RaiseVersion(VERSION),
        Edit::Backup(BackupEdit::Begin(7)),
    ]
}

async fn overlap(sim: &Sim, operation: &Edit, lead_ms: i64) -> Checked {
    let (code, links) = (release(source!("lottery"), 0), Cell::new(0));
    let ended = run_agent(sim, HOME, &code, "[0]").await;
    launch_as(sim, "later", "a", PLACE, &code, "[20]").await;
    let delay = |ms: i64| sim.sleep(Duration::from_millis(ms.max(0) as u64));
    let backing_up = async {
        delay(lead_ms).await;
        take_backup(sim, &mut sim.random(), &links, || ()).await.0
    };
    let operating = async {
        delay(-lead_ms).await;
        let map = Client::new(sim).try_edit(operation).await;
        require!(map.is_ok() || matches!(operation, Edit::Backup(_)), "{map:?}");
        if let (Edit::AddNode(_), Ok(map)) = (operation, map) {
            sim.world().host(NodeId(4)).first_map = Some(map);
            sim.world().start(NodeId(4))?;
        }
        Ok(())
    };
    let (backup, operated) = join(backing_up, operating).await;
    operated?;
    restore(sim, &mut sim.random(), &backup, links.get(), async |restored| {
        edit(restored, Edit::Backup(BackupEdit::Resume)).await?;
        let outcome = run_agent(restored, HOME, &code, "[0]").await;
        require!(outcome == ended, "{ended:?} has become {outcome:?}");
        let leader_may_need = |node| restored.world().host(node).clock.time_to_count(30 * SECOND);
        let wait = restored.nodes().into_iter().map(leader_may_need).max().unwrap_or_default();
        restored.sleep(wait).await;
        let results = Command::Results { batch: "later".into(), from: 0, wait: false };
        let reply = Client::new(restored).command(PLACE, results).await;
        require!(reply.has_outcomes(), "the sleeper has not ended: {reply:?}");
        for place in restored.map().directory().living() {
            write(restored, place).await;
        }
        Ok(())
    })
}

#[test]
fn a_backup_beside_any_operation_on_the_map_can_be_restored() {
    for operation in operations() {
        let scenario = || {
            let (mut scenario, is_old) =
                (cluster(4, 3), matches!(operation, Edit::RaiseVersion(_)));
            Arc::make_mut(&mut scenario.map).cluster_version =
                if is_old { VERSION_14 } else { VERSION };
            Scenario { retiring: vec![HOME], ..scenario }
        };
        for lead_ms in [-100, -8, 0, 100] {
            run(scenario, async |sim| {
                let checked = overlap(sim, &operation, lead_ms).await;
                checked.map_err(|it| format!("{lead_ms} ms after {operation:?}: {it}"))
            });
        }
    }
}
