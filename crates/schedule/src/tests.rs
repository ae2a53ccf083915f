use std::collections::BTreeSet;

use waypoint_api::{Limits, Overlap, RunStatus};
use waypoint_place::PlaceId;

use crate::*;

fn every_ten_seconds(overlap: Overlap) -> Settings {
    Settings {
        cron: "*/10 * * * * *".into(),
        zone: "UTC".into(),
        place: PlaceId(0),
        program: Default::default(),
        has_plan: true,
        limits: Limits::default(),
        on_failure: Default::default(),
        overlap,
        catch_up: 100,
        late_after: Some(5),
        keep: Some(60),
    }
}

fn world(now: i64) -> World<'static> {
    World { now, may_start: true, grant: Some(Grant::default()), open_place: &|place| place }
}

fn set_at(now: i64, settings: Settings) -> Schedule {
    let mut schedule = Schedule::default();
    schedule.set(settings, now).unwrap();
    schedule
}

fn launch(schedule: &mut Schedule, due: i64, counts: Counts, now: i64) {
    schedule.end_plan(due, &Verdict::default());
    schedule.note_announced(due);
    schedule.note_counts(due, counts, now);
}

/// A letter for each tick: the first of its status.
fn story(schedule: &Schedule, now: i64) -> String {
    let status = |run: Option<&Run>| format!("{:?}", run.map_or(RunStatus::Waiting, Run::status));
    schedule.latest(now).into_iter().map(|(_, run)| status(run).remove(0)).collect()
}

#[test]
fn overlap_decides_what_becomes_of_a_tick_and_a_held_launch_is_no_obstacle() {
    for (overlap, before, after) in [
        (Overlap::Wait, "RWW", "HRWW"),
        (Overlap::Skip, "RSS", "HSSR"),
        (Overlap::Allow, "RRR", "HRRR"),
    ] {
        let mut schedule = set_at(0, every_ten_seconds(overlap));
        schedule.advance(&world(30));
        assert_eq!((&*story(&schedule, 30), schedule.deadline(30)), (before, Some(15)));
        launch(&mut schedule, 10, Counts { held: 1, ..Counts::default() }, 35);
        schedule.advance(&world(40));
        assert_eq!(story(&schedule, 40), after);
        assert!(schedule.expiries.iter().all(|it| it.is_plan));
    }
}

#[test]
fn a_missed_tick_counts_as_a_failure_until_a_later_one_is_done() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Wait));
    schedule.advance(&World { may_start: false, ..world(120) });
    assert_eq!(story(&schedule, 120), "W".repeat(12));
    schedule.advance(&world(120));
    assert_eq!((&*story(&schedule, 120), schedule.has_failed), ("SRWWWWWWWWWW", true));
    launch(&mut schedule, 20, Counts::default(), 121);
    assert!(
        !schedule.has_failed && schedule.expiries.iter().any(|it| (it.at, it.due) == (182, 20))
    );
    schedule.advance(&world(121));
    schedule.advance(&World { grant: None, ..world(121) });
    launch(&mut schedule, 30, Counts::default(), 122);
    assert_eq!(
        (&*story(&schedule, 122), schedule.skipped, schedule.has_failed),
        ("SDDSSSSSSSSS", 10, true)
    );
}

#[test]
fn a_tick_that_waits_keeps_its_settings_and_gets_the_ceilings_of_its_start() {
    let with_fuel = |fuel| Settings {
        limits: Limits { fuel: Some(fuel), ..Limits::default() },
        ..every_ten_seconds(Overlap::Allow)
    };
    let mut schedule = set_at(0, with_fuel(5));
    schedule.set(with_fuel(50), 10).unwrap();
    let grant = Some(Grant { ceilings: with_fuel(20).limits, tables: None });
    schedule.advance(&World { grant, ..world(20) });
    assert!(
        schedule
            .runs
            .iter()
            .map(|run| run.order.as_ref().unwrap().limits.fuel)
            .eq([Some(5), Some(20)])
    );
}

#[test]
fn a_year_of_ticks_takes_the_room_of_a_week_and_so_does_a_backlog() {
    let hourly = Settings {
        cron: "0 * * * *".into(),
        has_plan: false,
        keep: None,
        ..every_ten_seconds(Overlap::Wait)
    };
    let mut schedule = set_at(0, hourly);
    for due in (1..=365 * 24).map(|hour| hour * 3600) {
        schedule.advance(&world(due));
        launch(&mut schedule, due, Counts::default(), due);
        assert!(schedule.runs.len() <= 100 && schedule.expiries.is_empty());
    }
    let mut behind = set_at(0, Settings { catch_up: u64::MAX, ..every_ten_seconds(Overlap::Wait) });
    behind.advance(&world(1 << 30));
    assert_eq!((behind.runs.len(), story(&behind, 1 << 30)), (1, "W".repeat(100)));
}

#[test]
fn whatever_happens_each_tick_is_started_or_skipped_once_and_in_order() {
    for seed in 0..60 {
        let mut chance = fastrand::Rng::with_seed(seed);
        let overlap = [Overlap::Wait, Overlap::Skip, Overlap::Allow][chance.usize(..3)];
        let (mut schedule, mut now) = (set_at(0, every_ten_seconds(overlap)), 0);
        let (mut started, mut by_hand) = (Vec::new(), BTreeSet::new());
        for _ in 0..300 {
            now += if chance.u8(..30) == 0 { 150 } else { chance.i64(..).rem_euclid(6) };
            let (before, due) = (schedule.clone(), now / 10 * 10 + 10 * chance.i64(1..4));
            let is_new = |run: &&Run| run.stage == Stage::Planning && before.run(run.due).is_none();
            match chance.u8(..20) {
                0 => schedule.pause(),
                1..4 => schedule.resume(now),
                4 => schedule.set(every_ten_seconds(overlap), now - chance.i64(0..20)).unwrap(),
                5 if by_hand.insert(due) => schedule.start_now(due, &Grant::default(), &world(now)),
                6 => _ = schedule.advance(&World { grant: None, ..world(now) }),
                7..13 => {
                    let open =
                        before.runs.iter().filter(|it| it.stage <= Stage::Held && chance.bool());
                    let counts = |due: i64| Counts {
                        held: u64::from((due + now) % 7 == 0),
                        ..Counts::default()
                    };
                    open.for_each(|run| launch(&mut schedule, run.due, counts(run.due), now));
                }
                _ => {
                    schedule.advance(&world(now));
                    let new =
                        Vec::from_iter(schedule.runs.iter().filter(is_new).map(|run| run.due));
                    let running = before.runs.iter().filter(|it| it.status() == RunStatus::Running);
                    let may_start = overlap == Overlap::Allow || running.count() + new.len() == 1;
                    assert!(new.is_empty() || may_start && !before.is_paused(), "seed {seed}");
                    assert!(new.iter().all(|due| (now - 100..=now).contains(due)), "seed {seed}");
                    started.extend(new);
                }
            }
            schedule = Schedule::decode(&schedule.encode()).unwrap();
        }
        now += 40;
        schedule.pause();
        schedule.advance(&world(now));
        assert!(
            started.is_sorted_by(|a, b| a < b) && !started.iter().any(|it| by_hand.contains(it))
        );
        assert_eq!(
            (started.len() + by_hand.len()) as u64 + schedule.skipped,
            now as u64 / 10,
            "seed {seed}"
        );
    }
}

/// Every later release must read this.
#[test]
fn a_stored_schedule_is_as_pinned() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Allow));
    schedule.advance(&world(20));
    launch(&mut schedule, 10, Counts { failed: 1, ..Counts::default() }, 21);
    schedule.remember(7, 20);
    let pinned = include_str!("stored.json");
    let written = serde_json::to_string(&schedule).unwrap();
    assert_eq!(serde_json::from_str::<Schedule>(pinned).ok(), Some(schedule), "{written}");
}
