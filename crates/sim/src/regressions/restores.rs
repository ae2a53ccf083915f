//! The whole metadata group goes back to old disks, and another node still has a later map.

use waypoint_node::{AccessEdit, Owner, SealKey, TokenHash};

use super::*;
use crate::world::Stop;

fn grant(number: u8) -> Edit {
    let owner = Owner {
        name: format!("owner-{number}").into(),
        tables: None,
        ceilings: Limits::default(),
        terms: Default::default(),
    };
    Edit::Access(AccessEdit::Grant(
        TokenHash([number; 32]),
        owner,
        SealKey([number; 32]),
        Default::default(),
    ))
}

async fn grant_token(sim: &Sim, number: u8) -> Result<Arc<ClusterMap>, String> {
    edit(sim, grant(number)).await
}

/// Backs up n0, n1 and n2, goes on with `abandoned`, and restores the three. It leaves other nodes stopped.
async fn restore_to_before(sim: &Sim, abandoned: impl Future<Output = Checked>) -> Checked {
    let (first, map) = ([N0, N1, N2], grant_token(sim, 1).await?);
    sim.sleep(SECOND).await;
    first.into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
    let backup = first.map(|node| {
        let mut world = sim.world();
        let disk = &world.host(node).disk;
        (node, disk.durable.clone(), disk.watermark.clone())
    });
    first.into_iter().try_for_each(|node| sim.world().start(node))?;
    abandoned.await?;
    sim.sleep(SECOND).await;
    sim.nodes().into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
    sim.world().abandon_maps_after(map);
    for (node, stored, watermark) in backup {
        let mut world = sim.world();
        let disk = &mut world.host(node).disk;
        (disk.durable, disk.watermark) = (stored, watermark);
        world.start(node)?;
    }
    write(sim, PLACE).await;
    Ok(())
}

/// An accepted loss of the metadata group leaves a node in the same position.
#[test]
fn a_node_with_an_edit_that_the_metadata_group_has_forgotten_adopts_its_later_maps() {
    run(
        || cluster(4, 1),
        async |sim| {
            let has_newest = || status(sim, N3).map_version == sim.map().version;
            let forgotten = async {
                grant_token(sim, 2).await?;
                wait_until(sim, "n3 has the edit", has_newest).await
            };
            restore_to_before(sim, forgotten).await?;
            grant_token(sim, 3).await?;
            let added = add_node(sim).await?;
            [added, N3].into_iter().try_for_each(|node| sim.world().start(node))?;
            wait_until(sim, "n3 has the true map", has_newest).await
        },
    );
}
