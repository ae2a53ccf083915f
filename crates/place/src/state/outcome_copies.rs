//! The second copies of outcomes. An outcome is *shown* to readers only once two places have it, so the loss of
//! either place changes nothing that anyone has read.
//!
//! ```text
//! home ── copies ──────────▶ witness      the home has committed the outcomes, and shows none of them
//! home ◀─ verdict ────────── witness      the witness has committed them, so the home shows them
//! home ── release ─────────▶ registrar    both drop the launches' arguments
//! ```
//!
//! Any other open place can be the witness, and the leader chooses one (`leader/outcome_copies.rs`). Each batch notes
//! which of its outcomes lie at which witness. If a witness is lost, or it and the home become one place by a
//! retirement, those outcomes are copied again. So are those that a place showed while it had no witness.
//!
//! If the home is lost, each witness fences it and then *returns* its copies to the stand-in. A shown outcome was
//! committed at its witness before that fence, so the stand-in hears of it before it judges the launch. If it has no
//! room for the outcome, it is told the id, and the outcome is *awaited*. It is never reported as lost.
//!
//! The outbox holds only the positions of the outcomes. They are read from their list whenever they are offered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::{Event, Item, State};
use crate::agent::report::Outcome;
use crate::command::{Found, Salvaged, Trust};
use crate::handoff::letter::Letter;
use crate::handoff::outcome_copies::{Consignment, CopyChange, CopyLetter, Purpose};
use crate::home::{Home, ListId, Outcomes};
use crate::ids::{LaunchKey, Name, PlaceId};

/// One letter carries outcomes up to about this size, and at least one.
const LETTER_BYTES_MAX: usize = 1 << 20;
const IDS_PER_LETTER_MAX: usize = 4096;
/// If the whole states in an outcome are larger than this, only the rest of it is copied. Such an agent has often
/// failed for lack of memory, and its report must get through.
const COPIED_STATES_BYTES_MAX: usize = 4 << 20;
/// Smaller arguments are not worth a letter to their registrar.
const RELEASED_BYTES_MIN: usize = 128;

impl State {
    /// The outcomes that wait to be shown.
    pub(crate) fn outcomes_to_show(&self) -> impl Iterator<Item = Consignment> {
        self.homes_held().flat_map(|(id, home)| {
            home.unshown.iter().filter_map(|name| {
                let positions = home.batch(name)?.unshown();
                Some(Consignment::new(home.list(*id, name), Purpose::Show, positions))
            })
        })
    }

    /// Of each batch, the first outcomes that are shown and have no second copy.
    pub(crate) fn outcomes_to_repair(&self) -> impl Iterator<Item = Consignment> {
        self.homes_held().flat_map(|(id, home)| {
            home.uncopied.iter().filter_map(|name| {
                let (positions, purpose) = (home.batch(name)?.first_uncopied()?, Purpose::Repair);
                Some(Consignment::new(home.list(*id, name), purpose, positions))
            })
        })
    }

    /// The copies whose homes have been lost, and which their stand-ins lack.
    pub(crate) fn outcomes_to_return(&self) -> impl Iterator<Item = Consignment> {
        self.unreturned_copies().filter(|it| !self.homes.contains_key(&it.list.home))
    }

    /// The same, if this place is the stand-in. It takes those without a letter, and so needs no room on the disks.
    pub(super) fn own_copies(&self) -> impl Iterator<Item = Consignment> {
        self.unreturned_copies().filter(|it| self.homes.contains_key(&it.list.home))
    }

    fn unreturned_copies(&self) -> impl Iterator<Item = Consignment> {
        let all = self.loss_recovery.losses().flat_map(move |(lost, era)| {
            self.homes.iter().flat_map(move |(&witness, home)| {
                home.witnessed.before(lost, era).map(move |(id, list)| {
                    Consignment::new(id, Purpose::Return { witness }, list.unreturned(era))
                })
            })
        });
        all.filter(|it| !it.positions.is_empty())
    }

    /// Whether a loss recovery gave its launch the outcome at this position, or a later one.
    pub(crate) fn has_judged(&self, list: &ListId, position: u64) -> bool {
        let batch = self.home_of(list).and_then(|home| home.batch(&list.batch));
        batch.is_some_and(|batch| position < batch.judged)
    }

    fn home_of(&self, list: &ListId) -> Option<&Home> {
        Some(self.homes_held().find(|(id, home)| (**id, home.era) == (list.home, list.era))?.1)
    }

    fn home_of_mut(&mut self, list: &ListId) -> Option<&mut Home> {
        Some(self.homes_held_mut().find(|(id, home)| (**id, home.era) == (list.home, list.era))?.1)
    }

    fn source_of(&self, Consignment { list, purpose, .. }: &Consignment) -> Option<Outcomes<'_>> {
        Some(match purpose {
            Purpose::Return { witness } => {
                let home = self.homes.get(witness)?;
                home.outcome_store.read(home.witnessed.get(list)?.outcomes)
            }
            Purpose::Show | Purpose::Repair => self.home_of(list)?.outcomes(&list.batch),
        })
    }

    /// The outcomes as they are sent. There are none if their batch has been forgotten meanwhile.
    fn outcomes_in(&self, consignment: &Consignment) -> impl Iterator<Item = Arc<Outcome>> {
        let Range { start, end } = consignment.positions;
        let source = self.source_of(consignment).into_iter();
        let outcomes =
            source.flat_map(move |it| it.with_states_within(start, COPIED_STATES_BYTES_MAX));
        outcomes.take(end.saturating_sub(start) as usize)
    }

    /// Cuts a consignment down to one letter. Returns the first launch's id, and the letter's size.
    pub(crate) fn fit_to_a_letter(&self, consignment: &mut Consignment) -> Option<(Name, usize)> {
        let (mut first, mut count, mut bytes) = (None, 0, 0);
        for outcome in self.outcomes_in(consignment) {
            if count > 0 && bytes + outcome.size_bytes() > LETTER_BYTES_MAX {
                break;
            }
            first.get_or_insert_with(|| outcome.id.clone());
            (count, bytes) = (count + 1, bytes + outcome.size_bytes());
        }
        consignment.positions.end = consignment.positions.start + count;
        Some((first?, bytes))
    }

    pub(crate) fn letter_for(&self, consignment: &Consignment) -> Letter {
        let (list, outcomes) = (consignment.list.clone(), self.outcomes_in(consignment));
        Letter::Outcomes(Box::new(match consignment.purpose {
            Purpose::Show | Purpose::Repair => CopyLetter::Copies {
                list,
                outcomes: outcomes.collect(),
                urgency: consignment.urgency,
            },
            Purpose::Return { witness } => {
                let found = |outcome| Found { outcome, trust: Trust::Witnessed(witness) };
                let outcomes = outcomes.map(found).collect();
                CopyLetter::Returned(Salvaged {
                    batch: list.batch,
                    outcomes,
                    ..Salvaged::default()
                })
            }
        }))
    }

    pub(super) fn apply_copy_change(&mut self, change: CopyChange, events: &mut Vec<Event>) {
        match change {
            CopyChange::Send { to, consignment } => {
                self.outbox.push(to, Item::Outcomes(Box::new(consignment)), events)
            }
            CopyChange::ShowAlone { list, end } => {
                let now = self.time_of_day();
                if let Some(home) = self.home_of_mut(&list) {
                    home.with_outcomes(&list.batch, |batch, store| {
                        batch.show_up_to(store, end, now)
                    });
                    events.push(Event::News);
                }
            }
            CopyChange::Release { consignment, registrars } => {
                self.release_arguments(&consignment, registrars, events)
            }
        }
    }

    /// Whether a copy at this place would outlast the loss of our own.
    pub(crate) fn counts_as_witness(&self, place: PlaceId) -> bool {
        !self.loss_recovery.is_lost(place) && self.homes_held().all(|(id, _)| *id != place)
    }

    /// Applies the acceptance of a consignment by the place `to`.
    pub(super) fn settle_consignment(
        &mut self,
        to: PlaceId,
        Consignment { list, purpose, positions, .. }: Consignment,
        events: &mut Vec<Event>,
    ) {
        let now = self.time_of_day();
        if let Purpose::Return { witness } = purpose {
            if let Some(home) = self.homes.get_mut(&witness) {
                home.witnessed.note_returned(&list, self.loss_recovery.era_of(to), positions.end);
            }
        } else if self.counts_as_witness(to)
            && let Some(home) = self.home_of_mut(&list)
        {
            home.with_outcomes(&list.batch, |batch, store| {
                batch.note_copies(store, positions, to, now)
            });
            events.push(Event::News);
        }
    }

    fn release_arguments(
        &mut self,
        consignment: &Consignment,
        registrars: Range<u32>,
        events: &mut Vec<Event>,
    ) {
        let ids: Vec<Name> = self.outcomes_in(consignment).map(|it| it.id.clone()).collect();
        let (batch, mut by_registrar) = (&consignment.list.batch, BTreeMap::<_, Vec<_>>::new());
        let Some(home) = self.home_of_mut(&consignment.list) else { return };
        for key in ids.into_iter().map(|id| LaunchKey { batch: batch.clone(), id }) {
            if home.copies.drop_arguments(batch, &key.id) >= RELEASED_BYTES_MIN {
                by_registrar.entry(key.registrar_among(&registrars)).or_default().push(key.id);
            }
        }
        for (registrar, ids) in by_registrar {
            let letter = CopyLetter::Release { batch: batch.clone(), ids };
            match self.homes.contains_key(&registrar) {
                true => self.read_copy_letter(registrar, letter, events),
                false => self.send_copy_letter(registrar, letter, events),
            }
        }
    }

    fn send_copy_letter(&mut self, to: PlaceId, letter: CopyLetter, events: &mut Vec<Event>) {
        self.outbox.push(to, Item::letter(Letter::Outcomes(Box::new(letter))), events);
    }

    pub(super) fn read_copy_letter(
        &mut self,
        at: PlaceId,
        letter: CopyLetter,
        events: &mut Vec<Event>,
    ) {
        let Some(home) = self.homes.get_mut(&at) else { return };
        match letter {
            CopyLetter::Copies { list, outcomes, .. } => {
                if outcomes.is_empty() || self.forgotten.contains(&list.batch) {
                    return;
                }
                // This place may be the witness of their claims too.
                outcomes.iter().for_each(|it| _ = home.copies.drop_arguments(&list.batch, &it.id));
                home.witnessed.add(&mut home.outcome_store, &list, outcomes);
            }
            CopyLetter::Release { batch, ids } => {
                ids.iter().for_each(|id| _ = home.claims.drop_arguments(&batch, id))
            }
            CopyLetter::Returned(salvaged) => self.keep_salvaged(at, salvaged, events),
        }
    }

    /// Tells the stand-ins which launches they must not report as lost.
    pub(super) fn name_unreturned_outcomes(&mut self, events: &mut Vec<Event>) {
        for owed in self.outcomes_to_return().collect::<Vec<_>>() {
            let source = self.source_of(&owed).into_iter();
            let ids = source.flat_map(|it| it.ids_from(owed.positions.start));
            let all = Vec::from_iter(ids.map(|id| (id, Trust::committed(owed.list.era))));
            for part in all.chunks(IDS_PER_LETTER_MAX) {
                let (batch, promised) = (owed.list.batch.clone(), part.to_vec());
                let letter =
                    CopyLetter::Returned(Salvaged { batch, promised, ..Salvaged::default() });
                self.send_copy_letter(owed.list.home, letter, events);
            }
        }
    }

    /// Stops counting on the witnesses that have been lost, or whose homes are here too.
    pub(super) fn discount_witnesses(&mut self, events: &mut Vec<Event>) {
        let lost = self.loss_recovery.losses().map(|(place, _)| place);
        let gone: Vec<PlaceId> = lost.chain(self.homes_held().map(|(id, _)| *id)).collect();
        let is_before_16 = self.version < crate::common::version::VERSION_16;
        for (_, home) in self.homes_held_mut() {
            let is_affected =
                |it: &crate::home::Batch| is_before_16 || it.coverage.has_any_of(&gone);
            let affected = home.batches.iter().filter(|(_, batch)| is_affected(batch));
            for name in Vec::from_iter(affected.map(|(name, _)| name)) {
                home.with_outcomes(&name, |batch, _| {
                    batch.coverage.remove(|it| gone.contains(&it))
                });
            }
        }
        events.push(Event::CopiesOwed);
    }

    /// Drops the copies whose homes are now at this place too. A stand-in takes its own first.
    pub(super) fn drop_own_copies(&mut self, events: &mut Vec<Event>) {
        Vec::from_iter(self.own_copies()).iter().for_each(|it| self.take_own_copies(it, events));
        self.drop_own_lists();
    }

    pub(super) fn take_own_copies(&mut self, owed: &Consignment, events: &mut Vec<Event>) {
        self.read(owed.list.home, self.id, self.letter_for(owed), events);
        self.settle_consignment(owed.list.home, owed.clone(), events);
    }

    pub(super) fn drop_own_lists(&mut self) {
        let own: Vec<PlaceId> = self.homes.keys().copied().collect();
        for home in self.homes.values_mut() {
            own.iter().for_each(|id| home.witnessed.remove_home(&mut home.outcome_store, *id));
        }
    }
}
