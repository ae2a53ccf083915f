//! What a backup's cut records, and what a paused cluster leaves as it is.

use waypoint_place::{BackupCommand, BackupOrder, Command, Limits, Restoration};

use crate::world::{A, B, HOME, World, failures, the_launch};

fn waiting(wait: &str) -> World {
    let mut world = World::new();
    let source = format!(
        "def main():\n    try: {wait}\n    except TimeoutError: pass\n    stock.put('woke', 1)"
    );
    world.launch(Limits::default(), &source);
    world.pass(1.0);
    world
}

#[test]
fn a_wait_that_falls_due_in_the_pause_is_still_interrupted_by_a_cancel() {
    for wait in ["sleep(15)", "receive(15)"] {
        for cancel in [Command::Cancel(the_launch()), Command::CancelBatch("batch".into())] {
            let mut world = waiting(wait);
            world.edit_directory(|it| it.restoration = Some(Restoration::Paused));
            [HOME, A, B].into_iter().for_each(|place| world.fail_over(place));
            world.pass(20.0);
            let told = if let Command::Cancel(_) = cancel { &[HOME][..] } else { &[HOME, A, B] };
            told.iter().for_each(|place| drop(world.ask(*place, cancel.clone())));
            world.pass(1.0);
            world.edit_directory(|it| it.restoration = None);
            [HOME, A, B].into_iter().for_each(|place| world.work(place));
            assert_eq!(failures(&world.finish()), ["Cancelled"], "{wait}");
            assert_eq!(world.row(A, "woke"), None, "{wait}");
        }
    }
}

#[test]
fn the_cut_of_an_idle_place_has_the_time_that_its_sleepers_have_slept() {
    let mut world = waiting("sleep(1000)");
    world.pass(900.0);
    world.edit_directory(|it| it.backup = Some(BackupOrder { number: 2, is_cut: false }));
    world.ask(A, Command::Backup(BackupCommand::Prepare(2)));
    world.edit_directory(|it| it.backup = Some(BackupOrder { number: 2, is_cut: true }));
    world.work(A);
    // Like a restored node, one that has rebooted alone knows only what its state says.
    world.restart_alone(0.0, 99);
    world.pass(90.0);
    assert_eq!(world.row(A, "woke"), None);
    world.pass(20.0);
    assert_eq!(world.row(A, "woke"), Some(1.into()));
}
