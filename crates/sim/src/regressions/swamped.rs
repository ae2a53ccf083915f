//! Followers that drop appends because their flushes are behind.

use super::room::set_row;
use super::*;

/// By then the leader's heartbeats have backed off, so most of these delays end long before the next one.
#[test]
fn a_commit_follows_at_once_when_a_follower_that_dropped_it_has_room_again() {
    let scenario = || {
        let mut scenario = cluster(3, 1);
        (scenario.settings.memory_bytes, scenario.settings.flush_bytes) = (Some(28 << 20), 1 << 20);
        scenario
    };
    for delay in [3000, 3300, 3600].map(Duration::from_millis) {
        run(scenario, async |sim| {
            let is_swamped = |node| sim.world().host(node).node().is_some_and(|it| it.is_swamped());
            Client::new(sim).command(PLACE, Command::CreateTable("stock".into())).await;
            [N1, N2].into_iter().for_each(|node| sim.world().host(node).disk.store_fillers += 1);
            for row in (0..).take_while(|_| !is_swamped(N1) || !is_swamped(N2)) {
                sim.at_most(SECOND, set_row(sim, row, true)).await;
            }
            let relief = async {
                sim.sleep(delay).await;
                sim.world().host(N1).disk.store_fillers -= 1;
                wait_until(sim, "it has room", || !is_swamped(N1)).await.map(|()| sim.now())
            };
            let commit = async {
                let request = Request::Command { place: PLACE, command: Command::OpenSession };
                sim.ask(N0, request, 30 * SECOND).await.ok_or("the write was not confirmed")?;
                Ok(sim.now())
            };
            let (room_at, committed_at) = futures_util::future::try_join(relief, commit).await?;
            let took = committed_at.abs_diff(room_at);
            require!(took < SECOND / 10, "the commit took {took:?}");
            Ok(())
        });
    }
}
