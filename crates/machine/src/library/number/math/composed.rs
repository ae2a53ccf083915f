//! Functions that CPython on Linux does not round correctly.
//!
//! Its C library builds them from `exp` and `log` by the textbook identities. Using the same
//! identities over the same ranges makes the same roundings, and so gives the same last digit.

use std::f64::consts::{LN_2, LOG10_E};

use libm::{expm1, log1p};
use pxfm::{f_exp as exp, f_log as log};

/// Beyond this, `exp(-x)` is lost beside `exp(x)`.
const ONE_SIDED_MIN: f64 = 22.0;
/// Beyond this, `exp(x)` overflows, though half of it may not.
const EXP_ARGUMENT_MAX: f64 = 709.782_226_562_5;
/// Beyond this, 1 is lost beside `x * x`.
const HUGE: f64 = (1 << 28) as f64;
/// `log10(2)` in two parts, of which the first times any exponent is exact.
const LOG10_2_HIGH: f64 = f64::from_bits(0x3FD3_4413_509F_6000);
const LOG10_2_LOW: f64 = f64::from_bits(0x3D59_FEF3_11F1_2B36);

/// For a positive `x`.
pub fn log10(x: f64) -> f64 {
    if !x.is_finite() {
        return x;
    }
    let (fraction, exponent) = libm::frexp(x);
    // The power of two is taken towards 1, so that the two terms never cancel.
    let (rest, twos) = if x < 1.0 { (fraction, exponent) } else { (fraction * 2.0, exponent - 1) };
    let twos = f64::from(twos);
    (twos * LOG10_2_LOW + LOG10_E * log(rest)) + twos * LOG10_2_HIGH
}

fn half_exp(x: f64) -> f64 {
    if x < EXP_ARGUMENT_MAX {
        return 0.5 * exp(x);
    }
    let root = exp(0.5 * x);
    0.5 * root * root
}

pub fn sinh(x: f64) -> f64 {
    if x.abs() >= ONE_SIDED_MIN { half_exp(x.abs()).copysign(x) } else { libm::sinh(x) }
}

pub fn cosh(x: f64) -> f64 {
    let x = x.abs();
    if x < 0.5 * LN_2 {
        let excess = expm1(x);
        1.0 + excess * excess / (2.0 * (1.0 + excess))
    } else if x < ONE_SIDED_MIN {
        let growth = exp(x);
        0.5 * growth + 0.5 / growth
    } else {
        half_exp(x)
    }
}

pub fn tanh(x: f64) -> f64 {
    let magnitude = if x.abs() >= 1.0 {
        1.0 - 2.0 / (expm1(2.0 * x.abs()) + 2.0)
    } else {
        let decay = expm1(-2.0 * x.abs());
        -decay / (decay + 2.0)
    };
    magnitude.copysign(x)
}

pub fn asinh(x: f64) -> f64 {
    let (size, square) = (x.abs(), x * x);
    let magnitude = if size > HUGE {
        log(size) + LN_2
    } else if size > 2.0 {
        log(2.0 * size + 1.0 / ((square + 1.0).sqrt() + size))
    } else {
        log1p(size + square / (1.0 + (1.0 + square).sqrt()))
    };
    magnitude.copysign(x)
}

pub fn acosh(x: f64) -> f64 {
    if x >= HUGE {
        log(x) + LN_2
    } else if x > 2.0 {
        log(2.0 * x - 1.0 / (x + (x * x - 1.0).sqrt()))
    } else if x >= 1.0 {
        let excess = x - 1.0;
        log1p(excess + (2.0 * excess + excess * excess).sqrt())
    } else {
        f64::NAN
    }
}
