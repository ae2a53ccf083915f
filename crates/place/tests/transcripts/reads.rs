//! A read is current, and writes nothing.

use waypoint_machine::{Answer, TableOperation};
use waypoint_place::{Command, InspectQuery, Once, Reply};

use crate::world::{HOME, World};

fn batches() -> Box<InspectQuery> {
    Box::new(InspectQuery::Batches { prefix: "".into(), after: "".into() })
}

fn reads() -> [Command; 4] {
    let operations = vec![TableOperation::Check];
    [
        Command::Ping,
        Command::Inspect(batches()),
        Command::Results { batch: "batch".into(), from: 0, wait: false },
        Command::Table { name: "new".into(), operations, once: None },
    ]
}

#[test]
fn a_read_makes_no_record() {
    let mut world = World::new();
    world.work(HOME);
    let stored_bytes = world.stored_bytes();
    for read in reads() {
        let ticket = world.tell(HOME, read);
        world.work(HOME);
        assert!(world.reply(ticket).is_some());
    }
    assert_eq!(world.stored_bytes(), stored_bytes);
}

#[test]
fn a_read_waits_for_a_quorum_and_a_glance_does_not() {
    let mut world = World::new();
    world.work(HOME);
    world.lacks_quorums = true;
    let tickets = reads().map(|read| world.tell(HOME, read));
    let glance = world.tell(HOME, Command::Glance(batches()));
    world.work(HOME);
    assert!(tickets.into_iter().all(|ticket| world.reply(ticket).is_none()));
    assert!(world.reply(glance).is_some());
}

#[test]
fn a_read_waits_for_the_record_that_it_saw_whose_commit_does_not_confirm_it() {
    for lacks_quorums in [false, true] {
        let mut world = World::new();
        world.work(HOME);
        world.lacks_quorums = lacks_quorums;
        world.tell(HOME, Command::CreateTable("new".into()));
        world.think(HOME);
        let record = world.propose(HOME).unwrap();
        let tickets = reads().map(|read| world.tell(HOME, read));
        world.think(HOME);
        assert!(tickets.iter().all(|ticket| world.reply(*ticket).is_none()));
        world.commit(HOME, record);
        world.work(HOME);
        assert!(tickets.iter().all(|ticket| world.reply(*ticket).is_none() == lacks_quorums));
    }
}

#[test]
fn a_read_of_a_row_neither_waits_for_an_uncommitted_write_nor_sees_it() {
    let mut world = World::new();
    let Reply::Session(session) = world.ask(HOME, Command::OpenSession) else { panic!() };
    let command = |it, once| Command::Table { name: "stock".into(), operations: vec![it], once };
    let put = TableOperation::Put { key: "k".into(), value: "1".into() };
    world.tell(HOME, command(put, Some(Once { session, number: 1 })));
    let read = world.tell(HOME, command(TableOperation::Get { key: "k".into() }, None));
    assert_eq!(world.reply(read), Some(Reply::Answers(vec![Answer::Missing])));

    world.lacks_quorums = true;
    let read = world.tell(HOME, command(TableOperation::Get { key: "k".into() }, None));
    assert_eq!(world.reply(read), None);
}
