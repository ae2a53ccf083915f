//! Images: stubs until the codec lands.
#![allow(unused_variables)]

use std::sync::Arc;

use bytes::Bytes;

use crate::error::{self, fault};
use crate::heap::{Heap, Id};
use crate::machine::{Budget, Machine};
use crate::module::ProgramHash;
use crate::program::Program;
use crate::value::Value;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImageError {
    #[error("the image is malformed: {0}")]
    Malformed(String),
}

pub struct Captured {
    pub bytes: Bytes,
    pub moved: Vec<Id>,
}

fn unfinished<T>() -> Result<T, ImageError> {
    Err(ImageError::Malformed("images are not written yet".into()))
}

impl Machine {
    pub fn program(&self) -> &Arc<Program> {
        self.heap.program()
    }

    pub fn save(&self) -> Result<Bytes, ImageError> {
        unfinished()
    }

    pub fn save_exact(&self) -> Result<Bytes, ImageError> {
        unfinished()
    }

    pub fn restore(
        program: Arc<Program>,
        image: Bytes,
        budget: Budget,
    ) -> Result<Machine, ImageError> {
        unfinished()
    }

    pub fn image_program(image: &[u8]) -> Result<ProgramHash, ImageError> {
        unfinished()
    }

    pub fn verify_image(
        program: Arc<Program>,
        image: Bytes,
        budget: Budget,
    ) -> Result<(), ImageError> {
        unfinished()
    }

    pub(crate) fn capture_frames(&self, first_frame: usize) -> error::Result<Captured> {
        Err(fault("capture is not written yet"))
    }

    pub(crate) fn capture_value(&self, value: Value) -> error::Result<Captured> {
        Err(fault("capture is not written yet"))
    }

    pub(crate) fn unpack(&mut self, parcel: &Bytes) -> error::Result<Value> {
        Err(fault("capture is not written yet"))
    }
}

impl Heap {
    pub fn entomb(&mut self, moved: &[Id]) {}
}
