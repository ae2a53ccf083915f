use std::collections::{BTreeMap, BTreeSet};

use waypoint_api::{Limits, Overlap, RunStatus};
use waypoint_place::{PlaceId, Timestamp};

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
    static COUNTS: BTreeMap<i64, Counts> = BTreeMap::new();
    World {
        now,
        counts: &COUNTS,
        may_start: true,
        grant: Some(Grant::default()),
        open_place: &|place| place,
        unready: &[],
    }
}

fn set_at(now: i64, settings: Settings) -> Schedule {
    let mut schedule = Schedule::default();
    schedule.set(settings, now).unwrap();
    schedule
}

/// The places answer, so the ticks that wait get their batches.
fn begin(schedule: &mut Schedule, now: i64) {
    for due in Vec::from_iter(schedule.runs.iter().filter(|it| it.is_waiting()).map(|it| it.due)) {
        schedule.decide(due, &Batch::Unused, &world(now));
    }
}

fn launch(schedule: &mut Schedule, due: i64, counts: Counts, now: i64) {
    schedule.end_plan(due, None, now);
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
        schedule.advance(&world(10));
        begin(&mut schedule, 10);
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
        !schedule.has_failed
            && schedule.expiries.iter().any(|it| (it.due, it.is_plan) == (20, false))
    );
    schedule.advance(&world(121));
    begin(&mut schedule, 121);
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
            begin(&mut schedule, now);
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

/// Ticks come every ten seconds, and each ends as it starts.
fn run_all(schedule: &mut Schedule, now: i64) -> Vec<i64> {
    let mut started = Vec::new();
    loop {
        while schedule.advance(&world(now)) {}
        let Some(run) = schedule.runs.iter().find(|it| it.stage == Stage::Planning) else {
            return started;
        };
        started.push(run.due);
        launch(schedule, run.due, Counts::default(), now);
    }
}

fn by_hand(schedule: &mut Schedule, due: i64, counts: Counts, now: i64) {
    schedule.start_now(due, &Grant::default(), &world(now));
    launch(schedule, due, counts, now);
}

const RUNNING: Counts =
    Counts { running: 1, held: 0, failed: 0, ended: 0, last_ended: None, is_partial: false };
const FAILED: Counts = Counts { running: 0, failed: 1, ..RUNNING };

#[test]
fn a_tick_is_skipped_only_for_one_that_ran_at_its_own_time() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Skip));
    schedule.advance(&world(10));
    launch(&mut schedule, 10, RUNNING, 10);
    // After an outage, nothing says yet whether the first still runs.
    schedule.advance(&world(45));
    assert_eq!(story(&schedule, 45), "RWWW");
    schedule.note_counts(10, Counts { last_ended: Some(21), ..Counts::default() }, 45);
    schedule.advance(&world(45));
    begin(&mut schedule, 45);
    assert_eq!(story(&schedule, 45), "DSRW");
    launch(&mut schedule, 30, Counts { last_ended: Some(52), ..Counts::default() }, 52);
    assert_eq!(run_all(&mut schedule, 52), [40]);
    assert_eq!((&*story(&schedule, 52), schedule.has_failed), ("DSDDS", false));
}

#[test]
fn no_tick_is_skipped_for_one_that_waited_for_its_place() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Skip));
    (10..=45).for_each(|now| _ = schedule.advance(&world(now)));
    begin(&mut schedule, 45);
    assert_eq!((run_all(&mut schedule, 45), schedule.skipped), (vec![10, 20, 30, 40], 0));
}

#[test]
fn a_tick_that_waits_for_its_place_yields_to_pause_delete_and_catch_up_until_it_has_begun() {
    let mut waiting = set_at(0, every_ten_seconds(Overlap::Wait));
    waiting.advance(&world(10));
    let mut begun = waiting.clone();
    begin(&mut begun, 11);
    let stops: [fn(&mut Schedule); 3] = [Schedule::pause, |it| it.delete(true), |_| {}];
    for (stop, now) in stops.into_iter().zip([12, 12, 111]) {
        for (mut schedule, errand) in
            [(waiting.clone(), None), (begun.clone(), Some(Errand::MakeBatch))]
        {
            stop(&mut schedule);
            assert_eq!(schedule.decide(10, &Batch::Unused, &world(now)), errand);
            let is_skipped = schedule.run(10).is_none_or(|run| run.stage == Stage::Skipped);
            assert_eq!(is_skipped, errand.is_none());
            assert_eq!(schedule.has_failed, is_skipped && now == 111);
        }
    }
}

#[test]
fn a_tick_that_waits_for_its_place_goes_by_the_token_of_the_moment_until_it_has_begun() {
    let mut waiting = set_at(0, every_ten_seconds(Overlap::Wait));
    waiting.advance(&world(10));
    let tokenless = World { grant: None, ..world(11) };
    let [mut decided, mut advanced, mut restored] = [(); 3].map(|()| waiting.clone());
    assert_eq!(decided.decide(10, &Batch::Unused, &tokenless), None);
    advanced.advance(&tokenless);
    assert_eq!((&*story(&decided, 11), decided.has_failed, &decided), ("S", true, &advanced));
    restored.advance(&World { may_start: false, ..tokenless });
    assert_eq!(restored, waiting);

    let narrow = |fuel| {
        let ceilings = Limits { fuel: Some(fuel), ..Limits::default() };
        World { grant: Some(Grant { ceilings, tables: Some(Vec::new()) }), ..world(11) }
    };
    waiting.advance(&narrow(5));
    for fuel in [7, 3] {
        assert_eq!(waiting.decide(10, &Batch::Unused, &narrow(fuel)), Some(Errand::MakeBatch));
        let order = waiting.runs[0].order.as_ref().unwrap();
        assert_eq!((order.limits.fuel, &order.tables), (Some(7), &Some(Vec::new())));
    }
}

fn moved_at(now: i64, overlap: Overlap) -> Schedule {
    let mut schedule = set_at(0, every_ten_seconds(overlap));
    schedule.set(Settings { place: PlaceId(1), ..every_ten_seconds(overlap) }, now).unwrap();
    schedule
}

#[test]
fn a_tick_that_is_too_old_holds_up_no_other_although_its_place_is_silent() {
    let mut schedule = moved_at(15, Overlap::Wait);
    schedule.advance(&world(20));
    assert_eq!(schedule.foresee(&world(110)), [(10, PlaceId(0))]);
    assert_eq!(schedule.foresee(&world(111)), [(20, PlaceId(1))]);
}

#[test]
fn a_waiting_tick_that_only_fast_clocks_have_made_too_old_comes_due_again() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Wait));
    schedule.advance(&world(20));
    assert_eq!(run_all(&mut schedule, 500_000).len(), 11);
    assert_eq!(run_all(&mut schedule, 35), [10, 20, 30]);
}

#[test]
fn in_format_15_ticks_pass_those_of_a_silent_place_only_if_they_may_overlap() {
    for (overlap, meanwhile) in
        [(Overlap::Allow, "WWRR"), (Overlap::Wait, "WWWW"), (Overlap::Skip, "WWWW")]
    {
        let mut schedule = moved_at(25, overlap);
        schedule.advance(&world(40).without(&[PlaceId(0)]));
        schedule.keep_to_format_15();
        assert_eq!(story(&schedule, 40), meanwhile);
        let mut made = run_all(&mut schedule, 50);
        made.sort_unstable();
        assert_eq!((made, schedule.periods.len()), (vec![10, 20, 30, 40, 50], 1));
    }
}

#[test]
fn an_early_tick_that_is_paused_before_it_has_begun_is_not_used_up() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Wait));
    schedule.start_now(10, &Grant::default(), &world(1));
    schedule.pause();
    schedule.resume(2);
    assert_eq!((run_all(&mut schedule, 10), schedule.skipped), (vec![10], 0));
}

#[test]
fn a_tick_waits_for_launches_that_have_joined_one_that_had_ended() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Wait));
    by_hand(&mut schedule, 1, FAILED, 2);
    assert!(schedule.needs_ended_counted(&BTreeMap::new(), 10));
    schedule.advance(&World { counts: &[(1, RUNNING)].into(), ..world(10) });
    schedule.note_counts(1, Counts { is_partial: true, ..Counts::default() }, 11);
    assert_eq!(story(&schedule, 11), "RW");
    schedule.advance(&World { counts: &[(1, Counts::default())].into(), ..world(12) });
    assert_eq!(story(&schedule, 12), "FR");
}

#[test]
fn no_tick_is_skipped_for_the_time_between_a_tick_and_its_repair() {
    let ended = |time| Counts { last_ended: Some(time), ..Counts::default() };
    for (before, repair, skipped) in
        [(ended(2), RUNNING, 1), (Counts { held: 1, ..ended(2) }, ended(39), 0)]
    {
        let mut schedule = set_at(0, every_ten_seconds(Overlap::Skip));
        by_hand(&mut schedule, 1, before, 2);
        schedule.advance(&World { counts: &[(1, repair)].into(), ..world(40) });
        schedule.note_counts(1, ended(41), 41);
        assert_eq!(run_all(&mut schedule, 41), [10, 20, 30, 40][..4 - skipped]);
    }
}

#[test]
fn in_format_15_no_tick_is_skipped_for_one_that_is_recalled_to_have_started_later() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Skip));
    assert_eq!(schedule.foresee(&world(21)), [(10, PlaceId(0))]);
    schedule.advance(&world(21));
    schedule.keep_to_format_15();
    schedule.recall_start(10, 21);
    schedule.advance(&world(21));
    assert_eq!(story(&schedule, 21), "RW");
}

#[test]
fn in_format_15_a_repaired_batch_is_not_forgotten_at_once_after_keep_forever() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Wait));
    by_hand(&mut schedule, 1, FAILED, 2);
    schedule.keep_to_format_15();
    schedule.set(Settings { keep: None, ..every_ten_seconds(Overlap::Wait) }, 3).unwrap();
    let expiry = *schedule.expiries.iter().find(|it| !it.is_plan).unwrap();
    let repaired = Counts { last_ended: Some(62), ..Counts::default() };
    assert!(!schedule.look(expiry, repaired, None, 63) && !schedule.is_forgetting());
}

#[test]
fn the_alarm_goes_by_the_latest_tick_and_one_is_late_once_the_next_is_due() {
    let mut schedule =
        set_at(100, Settings { late_after: None, ..every_ten_seconds(Overlap::Wait) });
    by_hand(&mut schedule, 95, FAILED, 101);
    by_hand(&mut schedule, 5, Counts::default(), 102);
    assert!(schedule.is_failing(102));
    by_hand(&mut schedule, 96, Counts::default(), 103);
    assert!(!schedule.is_failing(103));
    by_hand(&mut schedule, 6, RUNNING, 104);
    assert_eq!(schedule.deadline(104), Some(110));
}

#[test]
fn ticks_that_fast_clocks_have_missed_come_due_again_but_slow_clocks_repeat_none() {
    let mut schedule = set_at(1000, every_ten_seconds(Overlap::Wait));
    assert_eq!(run_all(&mut schedule, 1010), [1010]);
    assert_eq!(run_all(&mut schedule, 500_000).len(), 11);
    assert_eq!(run_all(&mut schedule, 1035), [1020, 1030]);
    assert!(!schedule.is_failing(1035));
    assert_eq!(
        schedule.upcoming(Some(499_885), 1035).take(2).collect::<Vec<_>>(),
        [499_890, 500_010]
    );
    assert_eq!((run_all(&mut schedule, 500), schedule.is_failing(500)), (vec![], true));
    assert_eq!(run_all(&mut schedule, 1040), [1040]);
}

#[test]
fn a_schedule_that_was_set_by_fast_clocks_fails_until_it_is_set_again() {
    let mut schedule = set_at(500_000, every_ten_seconds(Overlap::Wait));
    assert_eq!((schedule.is_failing(5), schedule.upcoming(None, 5).next()), (true, Some(500_010)));
    schedule.set(every_ten_seconds(Overlap::Wait), 5).unwrap();
    assert_eq!((run_all(&mut schedule, 20), schedule.is_failing(20)), (vec![10, 20], false));
}

#[test]
fn a_tick_that_was_made_early_is_not_announced() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Wait));
    by_hand(&mut schedule, 10, Counts::default(), 1);
    assert_eq!(schedule.upcoming(None, 1).next(), Some(20));
}

#[test]
fn a_request_is_remembered_for_an_hour_however_many_follow() {
    let mut schedule = Schedule::default();
    let taken = (0..).take_while(|request| schedule.remember(*request, 3600).is_ok()).count();
    assert_eq!((taken, schedule.recall(0)), (4096, Some(3600)));
    schedule.remember(5000, 7201).unwrap();
    assert_eq!((schedule.recall(0), schedule.recall(4095)), (None, Some(3600)));
}

#[test]
fn a_batch_is_forgotten_by_the_steady_clock_after_its_last_launch() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Wait));
    by_hand(&mut schedule, 1, Counts::default(), 2);
    // The time of day leaps ahead at every look.
    let mut now = 0;
    let mut look = |schedule: &mut Schedule, ended, place, seconds: u64| {
        let expiry = *schedule.expiries.iter().find(|it| !it.is_plan).unwrap();
        let clock = Some((PlaceId(place), Timestamp(seconds * 1_000_000)));
        now += 1_000_000;
        let forgets = schedule.look(expiry, Counts { ended, ..Counts::default() }, clock, now);
        (schedule.is_forgetting(), forgets)
    };
    // A launch joins after 59 s, and another place takes over 30 s after that.
    for (ended, place, seconds) in
        [(1, 0, 0), (1, 0, 59), (2, 0, 70), (2, 0, 100), (2, 1, 900), (2, 1, 929)]
    {
        assert_eq!(look(&mut schedule, ended, place, seconds), (false, false), "{seconds}");
    }
    assert_eq!(look(&mut schedule, 2, 1, 930), (true, false));
    assert_eq!(look(&mut schedule.clone(), 3, 1, 931), (false, false));
    assert_eq!(look(&mut schedule, 2, 1, 931), (true, true));

    let marked = *schedule.expiries.iter().find(|it| !it.is_plan).unwrap();
    schedule.delete(false);
    assert!(!schedule.look(marked, Counts::default(), Some((PlaceId(1), Timestamp(0))), 9));
}

#[test]
fn a_tick_succeeds_only_on_evidence_and_one_that_had_been_made_gets_no_expiry() {
    let mut started = set_at(0, every_ten_seconds(Overlap::Wait));
    started.advance(&world(10));
    let errand = started.clone().decide(10, &Batch::GivenUp("closed"), &world(10));
    assert_eq!(errand, Some(Errand::Stop("closed")));

    let mut schedule = started.clone();
    schedule.note_bad_line(10, "line 5");
    launch(&mut schedule, 10, Counts::default(), 11);
    assert!(story(&schedule, 11) == "F" && schedule.expiries.iter().all(|it| !it.is_plan));

    let mut schedule = started.clone();
    schedule.decide(10, &Batch::Announced(None), &world(10));
    launch(&mut schedule, 10, Counts::default(), 11);
    assert!(story(&schedule, 11) == "D" && schedule.expiries.iter().all(|it| it.is_plan));

    let moved = World { open_place: &|_| PlaceId(3), ..world(10) };
    assert_eq!(started.decide(10, &Batch::Unused, &moved), None);
    assert_eq!(started.decide(10, &Batch::Unused, &moved), Some(Errand::MakeBatch));
    assert_eq!(started.runs[0].order.as_ref().unwrap().place, PlaceId(3));
}

/// Every later release must read these. Release 0.4 has written the first.
#[test]
fn a_stored_schedule_is_as_pinned() {
    let mut schedule = set_at(0, every_ten_seconds(Overlap::Allow));
    schedule.advance(&world(20));
    begin(&mut schedule, 20);
    launch(&mut schedule, 10, FAILED, 21);
    schedule.remember(7, 20).unwrap();
    let mut in_format_15 = schedule.clone();
    in_format_15.keep_to_format_15();
    schedule.advance(&World { grant: None, ..world(30) });
    schedule.advance(&world(40));
    let expiry = *schedule.expiries.last().unwrap();
    schedule.look(expiry, FAILED, Some((PlaceId(0), Timestamp(5))), 30);
    for (schedule, pinned) in
        [(in_format_15, include_str!("stored.json")), (schedule, include_str!("stored_16.json"))]
    {
        let written = serde_json::to_string(&schedule).unwrap();
        assert_eq!(serde_json::from_str::<Schedule>(pinned).ok(), Some(schedule), "{written}");
    }
}
