//! What the client promises while nodes die and freeze.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, future, stream};
use tokio::time::timeout;
use waypoint_client::api::{Code, Json, Launch, Limits, Outcome, Row};
use waypoint_client::{Client, Error};
use waypoint_config::Cluster;
use waypoint_place::{LaunchKey, PlaceId};

use crate::{start, upload};

const ECHO: &str = "def main(value):\n    return value\n";

fn launch(id: impl ToString, value: u64) -> Launch {
    Launch {
        id: id.to_string(),
        place: "depot-0".to_owned(),
        args: Json::of(&[value]).unwrap(),
        labels: Default::default(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_line_wins_and_each_outcome_comes_once_while_nodes_fail() {
    const IDS: u64 = 30_000;
    let (mut cluster, client) = start(3, 12).await;
    let program = upload(&client, ECHO).await;
    let (launched, launching) = tokio::sync::oneshot::channel::<()>();
    let results = client.results_while("b", async { launching.await.unwrap() });
    let results = tokio::spawn(results.try_collect::<Vec<Outcome>>());

    // Every id comes twice running, first with an even value.
    let lines = stream::iter((0..2 * IDS).map(|line| launch(line / 2, line)));
    let mut acknowledgements = client.launch(&program, "b", Limits::default(), lines);
    let mut numbers = Vec::new();
    let conflicts = loop {
        match acknowledgements.next().await.unwrap() {
            Ok(acknowledged) => numbers.push(acknowledged.number),
            Err(error) => break error,
        }
        match numbers.len() {
            1_000 => cluster.restart(0).unwrap(),
            20_000 => cluster.kill(0).unwrap(),
            _ => {}
        }
    };
    assert_eq!(conflicts.code(), Some(Code::Conflict));
    assert!(conflicts.to_string().starts_with(&format!("{IDS} launches")), "{conflicts}");
    launched.send(()).unwrap();
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq((1..=2 * IDS).step_by(2)));

    let outcomes = results.await.unwrap().unwrap();
    let value = |outcome: &Outcome| outcome.result.as_ref().unwrap().decode::<u64>().unwrap();
    let values: BTreeMap<u64, u64> =
        outcomes.iter().map(|outcome| (outcome.id.parse().unwrap(), value(outcome))).collect();
    assert_eq!(outcomes.len() as u64, IDS);
    assert!(values.into_iter().eq((0..IDS).map(|id| (id, 2 * id))));
}

/// There are more launches than the batch's six registries take at once, so most wait in the rota.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn launches_that_wait_for_the_registries_are_each_made_once_while_nodes_fail() {
    const IDS: u64 = 30_000;
    let (mut cluster, client) = start(4, 100).await;
    let program = upload(&client, ECHO).await;
    // Half of them are for one place.
    let line = |id: u64| Launch { place: format!("depot-{}", id % 2 * id % 100), ..launch(id, id) };
    let mut heard = client.launch(&program, "b", Limits::default(), stream::iter(0..IDS).map(line));
    let mut numbers = Vec::new();
    while let Some(acknowledged) = heard.try_next().await.unwrap() {
        numbers.push(acknowledged.number);
        // Any two nodes include one that has the registries.
        match numbers.len() {
            3_000 => cluster.kill(0).unwrap(),
            6_000 => cluster.start_node(0).unwrap(),
            9_000 => cluster.kill(1).unwrap(),
            12_000 => cluster.start_node(1).unwrap(),
            _ => {}
        }
    }
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(1..=IDS));
    let outcomes: Vec<Outcome> = client.results("b", true).try_collect().await.unwrap();
    assert_eq!(BTreeMap::from_iter(outcomes.iter().map(|it| (&it.id, ()))).len() as u64, IDS);
    assert_eq!(outcomes.len() as u64, IDS);
    assert!(outcomes.iter().all(|it| it.result == Json::of(&it.id.parse::<u64>().unwrap()).ok()));
}

#[tokio::test]
async fn a_registrar_that_is_down_holds_up_only_its_own_launches() {
    let (mut cluster, client) = start(6, 6).await;
    let program = upload(&client, ECHO).await;
    // Of the places, only depot-0 and depot-5 have replicas on both of these.
    (0..2).for_each(|node| cluster.kill(node).unwrap());
    let directory = Cluster::open(cluster.directory()).unwrap().map().directory();
    let is_served = |id: &str| {
        let registrar = directory.registrar_of(&LaunchKey { batch: "b".into(), id: id.into() });
        !matches!(registrar, PlaceId(0 | 5))
    };
    let served = (0..20_000).filter(|id: &u64| is_served(&id.to_string())).count();

    let lines = (0..20_000).map(|id| Launch { place: "depot-2".to_owned(), ..launch(id, id) });
    let mut heard = client.launch(&program, "b", Limits::default(), stream::iter(lines));
    for _ in 0..served {
        assert!(is_served(&heard.try_next().await.unwrap().unwrap().id));
    }
    (0..2).for_each(|node| cluster.start_node(node).unwrap());
    assert_eq!(heard.try_collect::<Vec<_>>().await.unwrap().len(), 20_000 - served);
}

#[tokio::test]
async fn a_bad_line_stops_the_stream_after_the_earlier_ones() {
    let (_cluster, client) = start(1, 4).await;
    let program = upload(&client, ECHO).await;
    let bad = Launch { place: "moon".to_owned(), ..launch("bad", 0) };
    let lines = (0..100).map(|id| launch(id, id)).chain([bad, launch("late", 0)]);
    let mut heard: Vec<_> =
        client.launch(&program, "b", Limits::default(), stream::iter(lines)).collect().await;
    assert!(matches!(heard.pop(), Some(Err(Error::BadLine { number: 101, .. }))));
    assert!(heard.len() == 100 && heard.iter().all(Result::is_ok));
    assert_eq!(client.results("b", true).count().await, 100);
}

#[tokio::test]
async fn a_launch_can_have_32_mib_of_arguments() {
    let (_cluster, client) = start(3, 3).await;
    let program = upload(&client, "def main(text):\n    return len(text)\n").await;
    let large = Launch { args: Json::of(&["x".repeat(32 << 20)]).unwrap(), ..launch("a", 0) };
    let mut heard = client.launch(&program, "b", Limits::default(), stream::iter([large]));
    assert_eq!(heard.try_next().await.unwrap().unwrap().id, "a");
    let outcome = client.results("b", true).try_next().await.unwrap().unwrap();
    assert_eq!(outcome.result, Some(Json::of(&(32 << 20)).unwrap()), "{:?}", outcome.error);
}

#[tokio::test]
async fn a_refusal_to_forget_frees_nothing() {
    let (_cluster, client) = start(1, 4).await;
    let program =
        upload(&client, "from waypoint import sleep\ndef main(seconds):\n    sleep(seconds)\n")
            .await;
    let lines = (0..20).map(|id| launch(id, 0)).chain([launch("slow", 3600)]);
    client.launch(&program, "b", Limits::default(), stream::iter(lines)).count().await;
    assert_eq!(client.results("b", true).take(20).count().await, 20);

    assert_eq!(client.forget("b").await.unwrap_err().code(), Some(Code::StillRunning));
    assert_eq!(client.results("b", false).try_collect::<Vec<_>>().await.unwrap().len(), 20);
    client.cancel("b", Some("slow")).await.unwrap();
    assert_eq!(client.results("b", true).try_collect::<Vec<_>>().await.unwrap().len(), 21);
    client.forget("b").await.unwrap();
    client.forget("b").await.unwrap();
    let refusal = client.results("b", false).try_next().await.unwrap_err();
    assert_eq!(refusal.code(), Some(Code::Forgotten));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forget_that_races_with_a_launch_and_is_refused_has_freed_nothing() {
    let (_cluster, client) = start(3, 8).await;
    let program = upload(&client, "import waypoint\ndef main(n):\n    waypoint.sleep(n)\n").await;
    for round in 0..40 {
        let batch = format!("b{round}");
        let send = |line| client.launch(&program, &batch, Limits::default(), stream::iter([line]));
        send(Launch { place: "depot-1".to_owned(), ..launch("early", 0) }).count().await;
        assert_eq!(client.results(&batch, true).take(1).count().await, 1);
        let racing = async {
            tokio::time::sleep(Duration::from_micros(500 * round)).await;
            send(launch("late", 3600)).try_collect::<Vec<_>>().await
        };
        let (forgot, launched) = tokio::join!(client.forget(&batch), racing);
        assert_ne!(forgot.is_ok(), launched.is_ok(), "{forgot:?} and {launched:?}");
        if forgot.is_err() {
            assert!(client.results(&batch, false).try_next().await.unwrap().is_some());
        }
    }
}

#[tokio::test]
async fn writes_apply_once_while_their_node_freezes_and_dies() {
    const WRITERS: usize = 8;
    let (mut cluster, client) = start(3, 1).await;
    let (confirmed, goal) = (Cell::new(0), Cell::new(u64::MAX));
    let write = async || {
        while confirmed.get() < goal.get() {
            client.add("depot-0", "inventory", "n", Json::of(&1).unwrap()).await.unwrap();
            confirmed.set(confirmed.get() + 1);
        }
    };
    let faults = async {
        wait_for_count(&client, 100).await;
        cluster.pause(0).unwrap();
        wait_for_count(&client, confirmed.get() + 300).await;
        cluster.resume(0).unwrap();
        wait_for_count(&client, confirmed.get() + 300).await;
        // A death before n0 has been readmitted would be a second fault at once (K2c in the journal).
        client.wait_until_healthy().await.unwrap();
        cluster.kill(1).unwrap();
        goal.set(confirmed.get() + 500);
    };
    let all = future::join(future::join_all((0..WRITERS).map(|_| write())), faults);
    timeout(Duration::from_secs(120), all).await.expect("the writes hang");
    assert_eq!(count(&client).await, confirmed.get());
}

#[tokio::test]
async fn the_last_line_for_a_key_stands() {
    let (_cluster, client) = start(3, 3).await;
    let row = |line: u64| Row {
        place: format!("depot-{}", line % 3),
        key: format!("k{}", line % 30),
        value: Json::of(&line).unwrap(),
    };
    assert_eq!(client.load("inventory", stream::iter((0..60_000).map(row))).await, Ok(60_000));
    let mut rows: Vec<Row> = client.dump("inventory", None).try_collect().await.unwrap();
    rows.sort_by_key(|row| row.value.decode::<u64>().unwrap());
    assert_eq!(rows, (59_970..60_000).map(row).collect::<Vec<_>>());
}

#[tokio::test]
async fn status_answers_in_time_however_many_nodes_are_frozen() {
    let (mut cluster, client) = start(5, 5).await;
    for (frozen, up) in [(0..0, 5), (0..4, 1), (4..5, 0)] {
        frozen.for_each(|node| cluster.pause(node).unwrap());
        let start = Instant::now();
        let status = client.status().await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(5));
        assert_eq!(status.nodes.iter().filter(|node| node.up).count(), up);
        assert_eq!(status.totals.hops.is_some(), up > 0);
    }
}

async fn count(client: &Client) -> u64 {
    let value = client.get("depot-0", "inventory", "n").await.unwrap();
    value.map_or(0, |value| value.decode().unwrap())
}

async fn wait_for_count(client: &Client, wanted: u64) {
    while count(client).await < wanted {}
}
