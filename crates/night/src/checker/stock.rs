//! What the visits have done to one depot's stock. Only what was visited takes memory.
//!
//! Working visits to an aisle form a [`Chain`] of its worth, in the order of its first row's `rev`.
//! So a scan that missed any earlier correction, or saw a later one, breaks the chain.

use std::collections::HashMap;

use serde::Deserialize;
use twox_hash::XxHash3_64;

use super::Violation;
use super::chain::{Break, Chain, Row};
use crate::workload::Stop;
use crate::workload::stock::{Stock, Visit, aisle_prefix, row_key};

#[derive(Default)]
pub struct Books {
    /// By aisle and row. Working visits are all booked to row 0.
    accounts: HashMap<(u32, u32), Account>,
}

struct Account {
    chain: Chain,
    old_lots: u32,
    /// The sum of the [`mark`]s of all corrections.
    marks: u64,
}

/// A row as a table has it.
pub struct Found {
    now: Row,
    opening_quantity: i64,
    cents: i64,
}

#[derive(Deserialize)]
struct Counts {
    qty: i64,
    rev: u32,
}

impl Books {
    /// Also gives how many old lots the visit must have counted.
    pub fn add(&mut self, stock: &Stock, stop: &Stop, seen: Row) -> (u32, Result<(), Break>) {
        let item = |row| stock.item(stop.depot, stop.sku, row);
        let is_plain = stock.visit() == Visit::Plain;
        let price = |cents| if is_plain { 1 } else { cents };
        let first = if is_plain { stop.row } else { 0 };
        let account = self.accounts.entry((stop.sku, first)).or_insert_with(|| {
            let end = if is_plain { first + 1 } else { stock.rows_in(stop.depot, stop.sku) };
            let (worth, old_lots) = (first..end).map(item).fold((0, 0), |(worth, old), it| {
                (
                    worth + it.qty * price(it.cents),
                    old + u32::from(it.is_old() && stock.visit() == Visit::Money),
                )
            });
            Account { chain: Chain::new(worth), old_lots, marks: 0 }
        });
        let mut change = 0;
        for row in stock.corrected(stop) {
            change += stop.correction * price(item(row).cents);
            account.marks = account.marks.wrapping_add(mark(row, stop.correction, 1));
        }
        (account.old_lots, account.chain.add(seen, change))
    }

    /// Takes all of the aisle's rows, after the last result.
    pub fn check(
        &self,
        stock: &Stock,
        depot: &str,
        aisle: u32,
        rows: &[Found],
    ) -> Result<(), Violation> {
        let is_plain = stock.visit() == Visit::Plain;
        for (first, rows) in (0..).zip(rows.chunks(if is_plain { 1 } else { rows.len() })) {
            let worth = rows.iter().map(|it| it.now.qty * if is_plain { 1 } else { it.cents });
            let found = Row { qty: worth.fold(0, i64::wrapping_add), rev: rows[0].now.rev };
            let marks = (first..).zip(rows).map(|(row, it)| {
                mark(row, it.now.qty.wrapping_sub(it.opening_quantity), it.now.rev)
            });
            let marks = marks.fold(0, u64::wrapping_add);
            let account = self.accounts.get(&(aisle, first));
            let end = account.map_or(Ok(found), |it| it.chain.end());
            if end == Ok(found) && marks == account.map_or(0, |it| it.marks) {
                continue;
            }
            let depot = depot.to_owned();
            let key = if is_plain { row_key(aisle, first) } else { aisle_prefix(aisle) };
            return Err(match end {
                Ok(_) => Violation::WrongCorrections { depot, key },
                Err(cause) => Violation::BrokenChain { depot, key, cause },
            });
        }
        Ok(())
    }
}

impl Found {
    /// `None` unless all but its `qty` and `rev` is as it was loaded, to the digit.
    pub fn read(stock: &Stock, depot: usize, aisle: u32, row: u32, json: &str) -> Option<Found> {
        let Counts { qty, rev } = serde_json::from_str(json).ok()?;
        let item = stock.item(depot, aisle, row);
        let found = Found { now: Row { qty, rev }, opening_quantity: item.qty, cents: item.cents };
        (stock.text(&item, qty, rev) == json).then_some(found)
    }
}

/// Linear in the changes, with arbitrary weights for each row. So two sums of marks are equal only if
/// each row has had the same changes.
fn mark(row: u32, added: i64, revs: u32) -> u64 {
    let weight = |seed| XxHash3_64::oneshot_with_seed(seed, &row.to_le_bytes());
    weight(0).wrapping_mul(added as u64).wrapping_add(weight(1).wrapping_mul(revs.into()))
}
