//! What a run is: where every file goes and which bytes belong in it. All follows from the seed,
//! so any process can check any other's work.

use std::ops::Range;
use std::path::{Path, PathBuf};

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};

const KIB: u64 = 1024;

pub const SHADERS: u64 = 32;
/// Every shader is in the last of these folders.
pub const SEARCH_PATH: [&str; 5] = ["shot", "sequence", "show", "studio", "vendor"];
pub const TEXTURE_FOLDERS: u64 = 64;
pub const TEXTURE_TILES: u64 = 4;
pub const TEXTURE_TILE_BYTES: u64 = 64 * KIB;
pub const TILES_PER_FRAME: u64 = 256;
pub const FRAME_BYTES: u64 = (TILES_PER_FRAME + 1) * 64 * KIB;
/// Publishing an output deletes the one that the same worker published this many tasks ago.
pub const OUTPUTS_KEPT: u64 = 4;
pub const LINE_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub seed: u64,
    pub mounts: Vec<PathBuf>,
    pub workers: u64,
    pub seconds: f64,
    pub rate: Option<f64>,
    pub textures: u64,
    pub in_turn: bool,
    pub trace: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Task {
    pub worker: u64,
    /// Counts this worker's tasks.
    pub turn: u64,
    /// Counts all workers' tasks, so neighbouring tiles come from different nodes at one time.
    pub tile: u64,
}

#[derive(Clone, Copy)]
enum Stream {
    Texture,
    TileEdge,
    Tile,
    Output,
}

impl Job {
    pub fn node_of(&self, worker: u64) -> usize {
        worker as usize % self.mounts.len()
    }

    pub fn seen_from(&self, node: usize) -> Paths {
        Paths(self.mounts[node].join(format!("render-{:x}", self.seed)))
    }

    fn random(&self, stream: Stream, number: u64) -> SmallRng {
        SmallRng::seed_from_u64(self.seed ^ (number << 2 | stream as u64))
    }

    fn bytes(&self, stream: Stream, number: u64, length: u64) -> Vec<u8> {
        let mut bytes = vec![0; length as usize];
        self.random(stream, number).fill_bytes(&mut bytes);
        bytes
    }

    pub fn texture_tile(&self, texture: u64, tile: u64) -> Vec<u8> {
        self.bytes(Stream::Texture, texture * TEXTURE_TILES + tile, TEXTURE_TILE_BYTES)
    }

    /// Where a tile lies in its frame: 16 to 112 KiB, with edges that fall inside pages.
    pub fn tile_range(&self, tile: u64) -> Range<u64> {
        let edge = |place: u64, tile| {
            place * 64 * KIB + self.random(Stream::TileEdge, tile).random_range(0..48 * KIB)
        };
        let place = tile % TILES_PER_FRAME;
        edge(place, tile)..edge(place + 1, tile + 1)
    }

    pub fn tile(&self, tile: u64) -> Vec<u8> {
        let range = self.tile_range(tile);
        self.bytes(Stream::Tile, tile, range.end - range.start)
    }

    pub fn output(&self, task: Task) -> Vec<u8> {
        let large = task.tile % 100 == 99;
        self.bytes(Stream::Output, task.tile, if large { 2048 * KIB } else { 16 * KIB })
    }
}

pub fn shader_source(shader: u64) -> String {
    "surface plastic() {}\n".repeat(shader as usize + 1)
}

pub fn output_name(worker: u64, turn: u64) -> String {
    format!("{worker}-{turn}.exr")
}

impl Task {
    pub fn frame(self) -> u64 {
        self.tile / TILES_PER_FRAME
    }

    pub fn line(self) -> String {
        let text = format!("{} {} {} rendered ", self.worker, self.turn, self.tile);
        format!("{text:.<width$}\n", width = LINE_BYTES - 1)
    }

    /// `None` if the line is torn.
    pub fn from_line(line: &[u8]) -> Option<Self> {
        let mut numbers = str::from_utf8(line).ok()?.split(' ').map(|word| word.parse().ok());
        let mut next = || numbers.next().flatten();
        let task = Self { worker: next()?, turn: next()?, tile: next()? };
        (task.line().as_bytes() == line).then_some(task)
    }
}

/// The run's files, through one mount.
pub struct Paths(PathBuf);

impl Paths {
    pub fn root(&self) -> &Path {
        &self.0
    }

    pub fn shader(&self, folder: &str, shader: u64) -> PathBuf {
        self.0.join(format!("shaders/{folder}/{shader}.oso"))
    }

    pub fn texture_folder(&self, folder: u64) -> PathBuf {
        self.0.join(format!("textures/{folder}"))
    }

    pub fn texture(&self, texture: u64) -> PathBuf {
        self.texture_folder(texture % TEXTURE_FOLDERS).join(format!("{texture}.tx"))
    }

    pub fn frames(&self) -> PathBuf {
        self.0.join("frames")
    }

    pub fn frame(&self, frame: u64) -> PathBuf {
        self.frames().join(format!("{frame}.raw"))
    }

    pub fn frame_log(&self, frame: u64) -> PathBuf {
        self.frames().join(format!("{frame}.log"))
    }

    pub fn outputs(&self) -> PathBuf {
        self.0.join("outputs")
    }

    pub fn output(&self, worker: u64, turn: u64) -> PathBuf {
        self.outputs().join(output_name(worker, turn))
    }

    pub fn farm_log(&self) -> PathBuf {
        self.0.join("farm.log")
    }
}
