//! Small reads, which a node answers from its leader's published tables.

use waypoint_machine::{Answer, TableOperation};
use waypoint_node::Response;
use waypoint_place::{Once, Read};

use super::*;

async fn ask(sim: &Sim, node: NodeId, command: Command, timeout: Duration) -> Option<Response> {
    sim.ask(node, Request::Command { place: PLACE, command }, timeout).await
}

/// A write of the row, in a new session.
async fn prepare_put(sim: &Sim, node: NodeId, value: &str) -> Result<Command, String> {
    let opened = ask(sim, node, Command::OpenSession, 10 * SECOND).await;
    let Some(Response::Reply(Reply::Session(session))) = opened else {
        return Err("no session was opened".to_owned());
    };
    let operations = vec![TableOperation::Put { key: "a".to_owned(), value: value.to_owned() }];
    Ok(Command::Table { name: "stock".into(), operations, once: Some(Once { session, number: 1 }) })
}

async fn put(sim: &Sim, node: NodeId, value: &str) -> Checked {
    let written = ask(sim, node, prepare_put(sim, node, value).await?, SECOND).await;
    require!(matches!(written, Some(Response::Reply(Reply::Answers(_)))), "{written:?}");
    Ok(())
}

async fn get(sim: &Sim, node: NodeId, timeout: Duration) -> Option<String> {
    let operations = vec![TableOperation::Get { key: "a".to_owned() }];
    let read = Box::new(Read::Table { name: "stock".into(), operations });
    let command = Command::Read { read, bytes_max: u64::MAX };
    let response = ask(sim, node, command, timeout).await?;
    match &response {
        Response::Reply(Reply::Answers(answers)) if let [Answer::Json(value)] = &answers[..] => {
            Some(value.clone())
        }
        _ => panic!("a read was answered with {response:?}"),
    }
}

/// A leader publishes its tables once it has had a read.
async fn begin_reading(sim: &Sim) -> Checked {
    ask(sim, N0, Command::CreateTable("stock".into()), SECOND).await;
    put(sim, N0, "1").await?;
    require!(leads(sim, N0, PLACE), "another node leads");
    require!(get(sim, N0, SECOND).await.as_deref() == Some("1"), "the first read is wrong");
    Ok(())
}

#[test]
fn a_read_waits_for_no_disk_and_sees_no_uncommitted_write() {
    run(
        || cluster(3, 1),
        async |sim| {
            begin_reading(sim).await?;
            let write = prepare_put(sim, N0, "2").await?;
            [N0, N1, N2].into_iter().for_each(|node| sim.world().hang_disk(node));
            require!(ask(sim, N0, write, SECOND / 4).await.is_none(), "a write needs no disk");
            for node in [N0, N1, N2] {
                let value = get(sim, node, SECOND / 10).await;
                require!(value.as_deref() == Some("1"), "{node} reads {value:?}");
            }
            Ok(())
        },
    );
}

#[test]
fn a_leader_that_is_cut_off_answers_no_read_while_another_takes_writes() {
    run(
        || cluster(3, 1),
        async |sim| {
            begin_reading(sim).await?;
            isolate(sim, &[N0]);
            require!(get(sim, N0, SECOND / 2).await.is_none(), "it reads without a quorum");
            put(sim, N1, "2").await?;
            require!(get(sim, N0, SECOND / 2).await.is_none(), "it reads although it is deposed");
            heal(sim);
            let value = get(sim, N0, 10 * SECOND).await;
            require!(value.as_deref() == Some("2"), "it reads {value:?}");
            Ok(())
        },
    );
}
