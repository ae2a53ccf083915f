//! A database with one table, the ledger. A statement adds a line to that, and is answered with a new number.
//!
//! A commit whose connection has broken may still take effect at any later time.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use waypoint_machine::Answer;
use waypoint_place::outside::{AttemptResult, Slot, SlotRow};
use waypoint_place::{Cue, Exchange, Script};

use super::host::Driver;
use crate::check::{Checked, require};

#[derive(Default)]
pub struct Database {
    slots: RefCell<BTreeMap<(u128, u16), SlotRow>>,
    /// The number of each line, by its label.
    ledger: RefCell<BTreeMap<String, u64>>,
    numbers: Cell<u64>,
    late: RefCell<Vec<Commit>>,
    /// The labels of all statements, whether or not they have committed.
    pub begun: RefCell<BTreeSet<String>>,
    /// The ids of the launches whose outcomes have been read.
    pub ended: RefCell<BTreeSet<String>>,
}

struct Commit {
    identity: u128,
    row: SlotRow,
    lines: Vec<(String, u64)>,
}

impl Database {
    pub async fn fence(
        &self,
        driver: Driver<'_>,
        identity: u128,
        slots: &[Slot],
    ) -> Result<AttemptResult, String> {
        self.take_a_late_commit(driver)?;
        let fence = |&Slot { number, epoch, .. }: &Slot| {
            let mut all = self.slots.borrow_mut();
            let row = all.entry((identity, number)).or_default();
            row.slot = Slot { number, epoch: epoch.max(row.slot.epoch), ..row.slot };
            row.clone()
        };
        let rows = slots.iter().map(fence).collect();
        driver.travel().await;
        Ok(if driver.meets_a_fault() {
            AttemptResult::Unreachable("reset".to_owned())
        } else {
            AttemptResult::Fenced(rows)
        })
    }

    pub async fn transact(
        &self,
        driver: Driver<'_>,
        identity: u128,
        slot: Slot,
        script: &Script,
        exchange: &Exchange,
    ) -> Result<AttemptResult, String> {
        let (mut rehearsal, mut lines) = (script.rehearse(false), Vec::new());
        loop {
            match rehearsal.advance() {
                Cue::Statement(_) if driver.meets_a_fault() => {
                    return Ok(AttemptResult::Aborted("conflict".to_owned()));
                }
                Cue::Statement(statement) => {
                    let number = self.numbers.replace(self.numbers.get() + 1);
                    self.begun.borrow_mut().insert(statement.sql.clone());
                    lines.push((statement.sql, number));
                    driver.travel().await;
                    rehearsal.answer(Answer::Json(number.to_string()));
                }
                Cue::Commit => break,
                Cue::RollBack | Cue::TooLong => {
                    return Ok(AttemptResult::Ended(rehearsal.into_receipt(None).into()));
                }
            }
        }
        if !driver.obtain_consent(exchange).await {
            driver.sim.reach("outside: a transaction was withdrawn");
            return Ok(AttemptResult::withdrawn());
        }
        let (receipt, unanswered) =
            (rehearsal.receipt_of_commit(), AttemptResult::Unanswered("reset".to_owned()));
        let commit =
            Commit { identity, row: SlotRow { slot, receipt: receipt.encode().into() }, lines };
        if driver.meets_a_fault() {
            self.late.borrow_mut().push(commit);
            return Ok(unanswered);
        }
        driver.delay().await;
        self.take_a_late_commit(driver)?;
        let has_committed = self.commit(driver, commit)?;
        driver.travel().await;
        Ok(if has_committed && !driver.meets_a_fault() {
            AttemptResult::Ended(receipt.into())
        } else {
            unanswered
        })
    }

    fn take_a_late_commit(&self, driver: Driver<'_>) -> Checked {
        let late = self.late.borrow_mut().pop_if(|_| driver.sim.random().percent(40));
        late.map_or(Ok(()), |commit| self.commit(driver, commit).map(drop))
    }

    fn commit(
        &self,
        driver: Driver<'_>,
        Commit { identity, mut row, lines }: Commit,
    ) -> Result<bool, String> {
        let mut slots = self.slots.borrow_mut();
        let Some(stored) =
            slots.get_mut(&(identity, row.slot.number)).filter(|it| it.slot == row.slot)
        else {
            driver.sim.reach("outside: a fence stopped a commit");
            return Ok(false);
        };
        row.slot.count += 1;
        *stored = row;
        for (label, number) in lines {
            require!(!self.ledger.borrow().contains_key(&label), "{label} has committed twice");
            require!(!label.ends_with("undone"), "{label} has committed");
            let launch = label.split('/').next().unwrap_or_default();
            require!(
                !self.ended.borrow().contains(launch),
                "{label} has committed after its outcome"
            );
            self.ledger.borrow_mut().insert(label, number);
        }
        Ok(true)
    }

    /// A transaction that has raised `TimeoutError` must not have committed, and no late commit may change that.
    pub fn check_never_commits(&self, label: &str) -> Checked {
        require!(!self.ledger.borrow().contains_key(label), "{label} timed out, and has committed");
        let can_commit = |it: &Commit| {
            let stored = self.slots.borrow().get(&(it.identity, it.row.slot.number)).cloned();
            stored.is_some_and(|row| row.slot == it.row.slot)
                && it.lines.iter().any(|it| it.0 == label)
        };
        require!(
            !self.late.borrow().iter().any(can_commit),
            "{label} timed out, and may still commit"
        );
        Ok(())
    }

    /// An agent must have been given the number of the attempt that committed.
    pub fn check_answer(&self, label: &str, answer: &Value) -> Checked {
        let line = self.ledger.borrow().get(label).copied();
        require!(
            line.is_some() && line == answer.as_u64(),
            "{label} got {answer}, but the ledger has {line:?}"
        );
        Ok(())
    }
}
