//! Decimal arithmetic on finite numbers, by the General Decimal Arithmetic Specification.
//!
//! It is generic in the type of the coefficient. Each function returns `None` if a coefficient does not fit
//! that type, and also in every case that would signal more than that the result was rounded.

use std::cmp::Ordering;

use num_bigint::BigUint;
use num_integer::Integer;
use num_traits::{CheckedAdd, CheckedMul, ToPrimitive};

/// No coefficient or shift has more digits than this, which bounds the work of one operation.
pub const DIGITS_MAX: usize = 400;

pub trait Coefficient:
    Integer + CheckedAdd + CheckedMul + Clone + From<u128> + ToPrimitive
{
    fn from_digits(digits: &[u8]) -> Option<Self>;
    fn power_of_ten(exponent: i64) -> Option<Self>;
    fn digit_count(&self) -> i64;
    fn with_digits<R>(&self, then: impl FnOnce(&str) -> R) -> R;

    fn has_at_most(&self, digits: i64) -> bool {
        self.digit_count() <= digits
    }
}

static POWERS_OF_TEN: [u128; u128::MAX.ilog10() as usize + 1] = {
    let (mut powers, mut exponent) = ([1; u128::MAX.ilog10() as usize + 1], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

impl Coefficient for u128 {
    #[inline]
    fn from_digits(digits: &[u8]) -> Option<u128> {
        let digits = (digits.len() <= u128::MAX.ilog10() as usize).then_some(digits)?;
        digits.iter().try_fold(0, |sum, digit| {
            digit.is_ascii_digit().then(|| sum * 10 + u128::from(digit - b'0'))
        })
    }

    #[inline]
    fn power_of_ten(exponent: i64) -> Option<u128> {
        POWERS_OF_TEN.get(usize::try_from(exponent).ok()?).copied()
    }

    #[inline]
    fn digit_count(&self) -> i64 {
        // A bit is worth 1233/4096 of a digit. `ilog10` would divide.
        let fewest = i64::from(((u128::BITS - self.leading_zeros()) * 1233) >> 12);
        fewest + i64::from(!self.has_at_most(fewest))
    }

    #[inline(always)]
    fn has_at_most(&self, digits: i64) -> bool {
        digits > 0 && u128::power_of_ten(digits).is_none_or(|limit| *self < limit)
    }

    #[inline]
    fn with_digits<R>(&self, then: impl FnOnce(&str) -> R) -> R {
        match u64::try_from(*self) {
            Ok(small) => then(itoa::Buffer::new().format(small)),
            Err(_) => then(itoa::Buffer::new().format(*self)),
        }
    }
}

impl Coefficient for BigUint {
    fn from_digits(digits: &[u8]) -> Option<BigUint> {
        BigUint::parse_bytes((digits.len() <= DIGITS_MAX).then_some(digits)?, 10)
    }

    fn power_of_ten(exponent: i64) -> Option<BigUint> {
        (0..=DIGITS_MAX as i64)
            .contains(&exponent)
            .then(|| BigUint::from(10u8).pow(exponent as u32))
    }

    fn digit_count(&self) -> i64 {
        self.to_string().len() as i64
    }

    fn with_digits<R>(&self, then: impl FnOnce(&str) -> R) -> R {
        then(&self.to_string())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rounding {
    Down,
    HalfUp,
    HalfEven,
    Ceiling,
    Floor,
    Up,
    HalfDown,
    /// Away from zero if the last digit would be 0 or 5.
    ZeroFiveUp,
}

/// What an operation lost, in rising order. Dropping only zeros counts as rounding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Nothing,
    Rounded,
    Inexact,
}

#[derive(Clone, Copy)]
pub struct Precision {
    pub digits: i64,
    pub rounding: Rounding,
}

#[derive(Clone)]
pub struct Finite<C> {
    pub is_negative: bool,
    pub coefficient: C,
    pub exponent: i64,
}

impl<C: Coefficient> Finite<C> {
    /// The exponent of its first digit.
    pub fn adjusted(&self) -> i64 {
        self.exponent + self.coefficient.digit_count() - 1
    }

    pub fn negated(self) -> Self {
        Finite { is_negative: !self.is_negative, ..self }
    }

    /// Its coefficient at an exponent that is no higher.
    #[inline(always)]
    fn padded(&self, exponent: i64) -> Option<C> {
        match self.exponent - exponent {
            0 => Some(self.coefficient.clone()),
            shift => self.coefficient.checked_mul(&C::power_of_ten(shift)?),
        }
    }

    /// The nearest number with this exponent.
    pub fn rescaled(&self, exponent: i64, rounding: Rounding) -> Option<(Self, Loss)> {
        let with = |coefficient| Finite { is_negative: self.is_negative, coefficient, exponent };
        if self.coefficient.is_zero() {
            return Some((with(C::zero()), Loss::Nothing));
        }
        if exponent <= self.exponent {
            return Some((with(self.padded(exponent)?), Loss::Nothing));
        }
        let unit = C::power_of_ten(exponent - self.exponent)?;
        let (kept, dropped) = self.coefficient.div_rem(&unit);
        if dropped.is_zero() {
            return Some((with(kept), Loss::Rounded));
        }
        let to_half = dropped.cmp(&(unit - dropped.clone()));
        let goes_up = match rounding {
            Rounding::Down => false,
            Rounding::Up => true,
            Rounding::Ceiling => !self.is_negative,
            Rounding::Floor => self.is_negative,
            Rounding::HalfUp => to_half.is_ge(),
            Rounding::HalfDown => to_half.is_gt(),
            Rounding::HalfEven => to_half.is_gt() || (to_half.is_eq() && kept.is_odd()),
            Rounding::ZeroFiveUp => kept.is_multiple_of(&C::from(5)),
        };
        Some((with(if goes_up { kept + C::one() } else { kept }), Loss::Inexact))
    }

    /// The number with no more digits than the precision allows.
    pub fn rounded(self, precision: Precision) -> Option<(Self, Loss)> {
        let excess = self.coefficient.digit_count() - precision.digits;
        if excess <= 0 {
            return Some((self, Loss::Nothing));
        }
        let (number, loss) = self.rescaled(self.exponent + excess, precision.rounding)?;
        // Rounding 999 up gives one digit too many, which is a zero.
        Some((number.rounded(precision)?.0, loss))
    }

    /// The same number with no zeros at the end of its coefficient.
    pub fn normalized(mut self) -> Self {
        if self.coefficient.is_zero() {
            return Finite { exponent: 0, ..self };
        }
        while self.coefficient.is_multiple_of(&C::from(10)) {
            (self.coefficient, self.exponent) = (self.coefficient / C::from(10), self.exponent + 1);
        }
        self
    }

    /// The exact sum. The rounding decides only the sign of a zero.
    #[inline(always)]
    pub fn sum(&self, other: &Self, rounding: Rounding) -> Option<Self> {
        let exponent = self.exponent.min(other.exponent);
        let (left, right) = (self.padded(exponent)?, other.padded(exponent)?);
        let (is_negative, coefficient) = match left.cmp(&right) {
            _ if self.is_negative == other.is_negative => {
                (self.is_negative, left.checked_add(&right)?)
            }
            Ordering::Greater => (self.is_negative, left - right),
            Ordering::Less => (other.is_negative, right - left),
            Ordering::Equal => (rounding == Rounding::Floor, C::zero()),
        };
        Some(Finite { is_negative, coefficient, exponent })
    }

    #[inline(always)]
    pub fn product(&self, other: &Self) -> Option<Self> {
        Some(Finite {
            is_negative: self.is_negative != other.is_negative,
            coefficient: self.coefficient.checked_mul(&other.coefficient)?,
            exponent: self.exponent + other.exponent,
        })
    }

    /// The exact quotient, or else one with enough digits to be rounded correctly.
    pub fn quotient(&self, other: &Self, digits: i64) -> Option<Self> {
        let divisor = Some(&other.coefficient).filter(|divisor| !divisor.is_zero())?;
        let ideal = self.exponent - other.exponent;
        // An exact quotient needs fewer than four more digits for each digit of the divisor.
        let exact_shift = 4 * divisor.digit_count();
        let full_shift =
            (divisor.digit_count() - self.coefficient.digit_count() + digits + 1).max(0);
        for shift in [exact_shift.min(full_shift), full_shift] {
            let (mut coefficient, remainder) = self.padded(self.exponent - shift)?.div_rem(divisor);
            let mut exponent = ideal - shift;
            if remainder.is_zero() {
                while exponent < ideal && coefficient.is_multiple_of(&C::from(10)) {
                    (coefficient, exponent) = (coefficient / C::from(10), exponent + 1);
                }
            } else if shift < full_shift {
                continue;
            } else if coefficient.is_multiple_of(&C::from(5)) {
                // The last digit must show that something follows it.
                coefficient = coefficient.checked_add(&C::one())?;
            }
            return Some(Finite {
                is_negative: self.is_negative != other.is_negative,
                coefficient,
                exponent,
            });
        }
        None
    }

    /// The quotient, truncated to an integer of at most so many digits, and the remainder.
    pub fn whole_quotient(&self, other: &Self, digits: i64) -> Option<[Self; 2]> {
        let exponent = self.exponent.min(other.exponent);
        let divisor = other.padded(exponent).filter(|divisor| !divisor.is_zero())?;
        let (whole, rest) = self.padded(exponent)?.div_rem(&divisor);
        (whole.digit_count() <= digits).then_some([
            Finite {
                is_negative: self.is_negative != other.is_negative,
                coefficient: whole,
                exponent: 0,
            },
            Finite { is_negative: self.is_negative, coefficient: rest, exponent },
        ])
    }

    pub fn order(&self, other: &Self) -> Option<Ordering> {
        let sign = |it: &Self| {
            if it.coefficient.is_zero() {
                0
            } else if it.is_negative {
                -1
            } else {
                1
            }
        };
        if sign(self) != sign(other) {
            return Some(sign(self).cmp(&sign(other)));
        }
        let exponent = self.exponent.min(other.exponent);
        let order = self.padded(exponent)?.cmp(&other.padded(exponent)?);
        Some(if self.is_negative { order.reverse() } else { order })
    }
}
