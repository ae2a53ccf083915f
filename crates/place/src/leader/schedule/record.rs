//! Turning the effects of a step that has passed the gate into changes.

use crate::agent::post::{Address, Post, Posts};
use crate::agent::resident::Wait;
use crate::handoff::letter::Letter;
use crate::host::Context;
use crate::ids::{ResidentId, Stamp};
use crate::leader::Leader;
use crate::leader::room::is_short_of_disk;
use crate::record::Change;
use crate::step::{Effects, TableCall};

/// A stamp never falls, and spreads to every place. So a host whose clock is further than this ahead of all the others
/// must not use it.
const STAMP_LEAD_MAX_SECONDS: f64 = 2.0;

fn stamp_for(posts: &[Post], latest: Stamp, context: Context<'_>) -> Stamp {
    if !posts.iter().any(|post| matches!(post, Post::Output(_))) {
        return latest;
    }
    let limit = context.wall_clocks_heard.map(|[_, it]| it.after_seconds(STAMP_LEAD_MAX_SECONDS));
    let time_of_day = limit.map_or(context.wall_clock, |it| it.min(context.wall_clock));
    Stamp(latest.0.saturating_add(1).max(time_of_day.0))
}

impl Leader {
    /// Turns the effects of a finished step into changes, all in the same record.
    pub(super) fn record_step(&mut self, context: Context<'_>, id: ResidentId, effects: Effects) {
        let Effects {
            writes,
            posts,
            spawned,
            mut resident,
            table_call,
            next_seed,
            stranded,
            clock,
            machine,
            map_use: _,
            only_stops: _,
            needs_larger_host: _,
            timed: _,
            readings: _,
        } = effects;
        match next_seed {
            Some(seed) => self.scheduler.next_seeds.insert(id, *seed),
            None => self.scheduler.next_seeds.remove(&id),
        };
        let address = Address { place: self.draft.state().id, resident: id };
        let earlier = self.draft.state().residents.get(id).map(|earlier| &earlier.wait);
        assert!(matches!(earlier, None | Some(Wait::Over(_))), "a waiting agent has taken a step");
        // A sleep counts from the end of its step, which may have run for a long time.
        if let Wait::Sleep { until, is_time_of_day: false } = &mut resident.wait {
            until.0 = until.0.saturating_add(self.clock.now().0.saturating_sub(clock.0));
        }
        self.draft.counters().steps += 1;
        self.draft.change(Change::Clock(self.clock.now()));
        self.adopt_stamp_of(context.hints);
        self.draft.write(writes);
        let (home, number) = (resident.terms.home, resident.letters_sent);
        let mut posts = (!posts.is_empty()).then(|| {
            resident.letters_sent += 1;
            let stamp = stamp_for(&posts, self.draft.state().stamp, context);
            Posts { launch: resident.terms.launch.clone(), machine, number, stamp, address, posts }
        });
        if let Some(posts) = &mut posts
            && is_short_of_disk(context)
            && let Some(before) = self.draft.state().residents.get(id)
        {
            for state in posts.take_stored_states(before) {
                self.draft.change(Change::KeepState { id, state: Box::new(state) });
            }
        }
        if let Some(TableCall { place, table, operation }) = table_call {
            let launch = resident.terms.launch.clone();
            let letter = Letter::TableCall { reply_to: address, launch, table, operation };
            self.draft.change(Change::Mail { to: place, letter: Box::new(letter) });
        }
        if let Some(letter) = stranded {
            self.draft.change(Change::Mail { to: home, letter: Box::new(letter) });
        }
        let has_ended = resident.boundaries.is_empty();
        self.draft.change(if has_ended {
            Change::Remove { id }
        } else {
            Change::Put { id, resident: resident.into() }
        });
        // The posts come after the resident, because a home that is this place answers them at once.
        if let Some(posts) = posts {
            self.draft.change(Change::Mail { to: home, letter: Box::new(Letter::Posts(posts)) });
        }
        for resident in spawned {
            let id = self.draft.state().residents.next_id();
            self.draft.change(Change::Put { id, resident: resident.into() });
        }
    }
}
