//! The tables of a night whose visits do real work, or whose tables are large.
//!
//! A depot's *stock* is divided into *aisles* of neighbouring rows. A working visit scans one aisle, and
//! corrects its first row and nine others. A plain one corrects a single row.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use fastrand::Rng;
use serde::Serialize;

use super::zipf::Zipf;
use super::{Purpose, Stop, Variant, random};

pub const CORRECTED_ROWS: u32 = 10;
/// Log-uniformly.
const AISLE_ROWS: RangeInclusive<f64> = 50.0..=500.0;
const MEAN_AISLE_ROWS: u64 = 195;
const AISLE_SKEW: f64 = 1.0;
/// Without [`Variant::total_rows`].
const BUSIEST_DEPOT_ROWS: u64 = 100_000;
const OTHER_DEPOT_ROWS: u64 = 1000;
/// A prime above any number of aisles. It scatters the busy ones over the table.
const RANK_STRIDE: u64 = 2_654_435_761;
/// They share all of their key but its last two digits.
const SECTION_AISLES: u32 = 100;
const COMPUTING_ODDS: u32 = 10;
/// At 25 ns a turn, 1 to 5 ms.
const TURNS: RangeInclusive<u32> = 40_000..=200_000;
const CUT_OFF_YEAR: u16 = 2026;
/// Random, so that a row compresses by about half.
const LOT_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Visit {
    /// Reads and corrects one row.
    Plain,
    /// Totals quantity times price over an aisle.
    Integer,
    /// The same with decimal prices, and compares each row's date with a cut-off.
    Money,
}

pub struct Stock {
    seed: u64,
    variant: Variant,
    busiest_odds: Zipf,
    other_odds: Zipf,
}

/// A row as it is before the night.
pub struct Item {
    pub qty: i64,
    pub cents: i64,
    date: (u16, u8, u8),
    /// Draws the lot's name.
    rest: Rng,
}

impl Stock {
    pub(super) fn new(seed: u64, depots: usize, variant: Variant) -> Stock {
        let (busiest, other) = match variant.total_rows {
            Some(rows) => (rows / 5, (rows - rows / 5) / (depots as u64 - 1)),
            None => (BUSIEST_DEPOT_ROWS, OTHER_DEPOT_ROWS),
        };
        let odds = |rows: u64| Zipf::new((rows / MEAN_AISLE_ROWS + 1) as usize, AISLE_SKEW);
        Stock { seed, variant, busiest_odds: odds(busiest), other_odds: odds(other) }
    }

    pub fn visit(&self) -> Visit {
        self.variant.visit
    }

    /// The parts in which a depot's table is loaded and checked.
    pub fn sections_at(&self, depot: usize) -> u32 {
        self.odds(depot).ranks().div_ceil(SECTION_AISLES)
    }

    pub fn aisles_in(&self, depot: usize, section: u32) -> std::ops::Range<u32> {
        section * SECTION_AISLES..self.odds(depot).ranks().min((section + 1) * SECTION_AISLES)
    }

    pub fn rows_in(&self, depot: usize, aisle: u32) -> u32 {
        let share = random(self.seed, Purpose::Aisle, number(depot, aisle, 0)).f64();
        (AISLE_ROWS.start() * (AISLE_ROWS.end() / AISLE_ROWS.start()).powf(share)).round() as u32
    }

    pub fn item(&self, depot: usize, aisle: u32, row: u32) -> Item {
        let mut rest = random(self.seed, Purpose::Item, number(depot, aisle, row));
        let date = (rest.u16(CUT_OFF_YEAR - 1..=CUT_OFF_YEAR), rest.u8(1..=12), rest.u8(1..=28));
        Item { qty: rest.i64(super::OPENING_QUANTITIES), cents: rest.i64(1..100_000), date, rest }
    }

    /// The row's JSON, once it has this `qty` and `rev`.
    pub fn text(&self, item: &Item, qty: i64, rev: u32) -> String {
        let Item { cents, date: (year, month, day), .. } = *item;
        let price = match self.variant.visit {
            Visit::Money => format!("{}.{:02}", cents / 100, cents % 100),
            Visit::Plain | Visit::Integer => cents.to_string(),
        };
        let mut lot = [0; LOT_BYTES];
        item.rest.clone().fill(&mut lot);
        // Printable, and never a quote or a backslash.
        let lot = lot.map(|byte| b'#' + byte % 91).map(|byte| byte + u8::from(byte >= b'\\'));
        let lot = str::from_utf8(&lot).expect("it is ASCII");
        format!(
            r#"{{"qty":{qty},"rev":{rev},"price":{price},"date":"{year}-{month:02}-{day:02}","lot":"{lot}"}}"#
        )
    }

    /// The rows of its aisle that a visit corrects.
    pub fn corrected(&self, stop: &Stop) -> impl Iterator<Item = u32> + use<> {
        match self.variant.visit {
            Visit::Plain => (0..0).chain(stop.row..stop.row + 1),
            Visit::Integer | Visit::Money => (0..1).chain(stop.row..stop.row + CORRECTED_ROWS - 1),
        }
    }

    pub(super) fn draw(&self, depot: usize, correction: i64, random: &mut Rng) -> Stop {
        let odds = self.odds(depot);
        let aisle = (odds.draw(random) as u64 * RANK_STRIDE % u64::from(odds.ranks())) as u32;
        let rows = self.rows_in(depot, aisle);
        if self.variant.visit == Visit::Plain {
            return Stop { depot, sku: aisle, correction, row: random.u32(..rows), turns: 0 };
        }
        let row = random.u32(1..=rows - (CORRECTED_ROWS - 1));
        let computes = random.u32(..COMPUTING_ODDS) == 0 && self.variant.computes;
        Stop { depot, sku: aisle, correction, row, turns: random.u32(TURNS) * u32::from(computes) }
    }

    fn odds(&self, depot: usize) -> &Zipf {
        if depot == 0 { &self.busiest_odds } else { &self.other_odds }
    }
}

impl Item {
    pub fn is_old(&self) -> bool {
        self.date.0 < CUT_OFF_YEAR
    }
}

fn number(depot: usize, aisle: u32, row: u32) -> u64 {
    (depot as u64) << 42 | u64::from(aisle) << 10 | u64::from(row)
}

pub fn section_prefix(section: u32) -> String {
    format!("night-{section:05}")
}

pub fn aisle_prefix(aisle: u32) -> String {
    format!("night-{aisle:07}/")
}

pub fn row_key(aisle: u32, row: u32) -> String {
    format!("night-{aisle:07}/{row:03}")
}

/// What the agent's arithmetic makes of 0 in so many turns. It squares the map, so it is far quicker.
pub fn audit(mut turns: u64) -> u64 {
    const MODULUS: u64 = 2_147_483_647;
    let (mut value, mut factor, mut addend) = (0, 48_271, 11);
    while turns > 0 {
        if turns % 2 == 1 {
            value = (value * factor + addend) % MODULUS;
        }
        (factor, addend) = (factor * factor % MODULUS, (factor + 1) * addend % MODULUS);
        turns /= 2;
    }
    value
}

impl FromStr for Visit {
    type Err = String;

    fn from_str(text: &str) -> Result<Visit, String> {
        let named = |visit: &Visit| visit.to_string() == text;
        let found = [Visit::Plain, Visit::Integer, Visit::Money].into_iter().find(named);
        found.ok_or_else(|| "give `plain`, `integer` or `money`".to_owned())
    }
}

impl fmt::Display for Visit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Visit::Plain => "plain",
            Visit::Integer => "integer",
            Visit::Money => "money",
        })
    }
}
