//! What a backup's cut records, and what a paused cluster leaves as it is.

use waypoint_place::{
    BackupCommand, BackupOrder, Command, Limits, OwnerMessage, Reply, Restoration,
};

use crate::holds::{held, holding, retry};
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
fn work_that_is_sent_a_message_or_retried_in_the_pause_runs_unless_it_is_cancelled() {
    let cancels = [Command::Cancel(the_launch()), Command::CancelBatch("batch".into())];
    for cancel in cancels.map(Some).into_iter().chain([None]) {
        for (wait, is_cleanup) in [
            ("receive()", false),
            ("sleep(1); assert now() > began + 9", false),
            ("receive()", true),
        ] {
            let work = format!("{wait}; stock.put('woke', 1)");
            let (body, cleanup) = if is_cleanup { ("pass", &*work) } else { (&*work, "pass") };
            let source = format!(
                "def main():\n    travel('a'); began = now()\n    try: {body}\n    finally: {cleanup}; stock.add('undone', 1)"
            );
            let is_held = wait != "receive()";
            let mut world = if is_held { held(&source) } else { holding(&source) };
            world.pass(1.0);
            world.edit_directory(|it| it.restoration = Some(Restoration::Paused));
            [HOME, A, B].into_iter().for_each(|place| world.fail_over(place));
            if is_held {
                retry(&mut world, 1);
            } else {
                let message = OwnerMessage {
                    launch: the_launch(),
                    sender: "clerk".into(),
                    number: 1,
                    json: "1".into(),
                };
                assert_eq!(world.ask(HOME, Command::Send(Box::new(message))), Reply::Done);
            }
            world.pass(7.0);
            if let Some(cancel) = &cancel {
                let told =
                    if let Command::Cancel(_) = cancel { &[HOME][..] } else { &[HOME, A, B] };
                told.iter().for_each(|place| drop(world.ask(*place, cancel.clone())));
            }
            world.pass(1.0);
            world.edit_directory(|it| it.restoration = None);
            [HOME, A, B].into_iter().for_each(|place| world.fail_over(place));
            let has_run = cancel.is_none() || is_cleanup;
            assert_eq!(
                failures(&world.finish()),
                ["Cancelled"][..usize::from(!has_run)],
                "{source}"
            );
            assert_eq!(world.row(A, "woke").is_some(), has_run, "{source}");
            assert_eq!(world.row(A, "undone"), Some(1.into()), "{source}");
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
