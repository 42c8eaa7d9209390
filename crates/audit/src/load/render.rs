//! The main job: the I/O of rendering one tile after another.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};

use super::client::{Client, Step};
use super::mapping::Mapping;
use super::{layout, read, stamp, write};
use crate::record::{Chore, Object, Request, SHADER_HOME};

const OUTPUTS_KEPT: usize = 4;

pub fn render(client: &Client) -> Step<()> {
    let open_log = |number| {
        let path = layout::path(Object::Log(number));
        client.chore(Chore::Open, || File::options().append(true).open(path))
    };
    let logs = (0..layout::LOGS).map(open_log).collect::<Step<Vec<_>>>()?;
    let shared = write::open_directory(client, layout::SHARED)?;
    let mut outputs = VecDeque::new();
    loop {
        let task = next_task(client)?;
        read_inputs(client)?;
        write_tile(client, Object::Tile(task))?;

        let output = Object::Output(task);
        client.act(Request::Write(output, 1), || write::publish(client, output, 1))?;
        if client.one_in(4) {
            client.act(Request::Sync(output), || shared.sync_all())?;
        }
        outputs.push_back(output);
        if outputs.len() > OUTPUTS_KEPT
            && let Some(older) = outputs.pop_front()
        {
            client.act(Request::Write(older, 0), || write::remove(older))?;
        }

        for number in [1 + (task % 2) as u8, 0] {
            append(client, Object::Log(number), &logs[usize::from(number)])?;
        }
        client.board.finish_task(client.node, task);

        if client.one_in(3) {
            check_another_node(client)?;
        }
        client.think(80)?;
    }
}

fn turn(client: &Client) -> u32 {
    (client.fresh_value() / layout::TURN_MICROSECONDS) as u32
}

/// Separate machines share no counter. They go by the clock, and so still fill the same frames.
fn next_task(client: &Client) -> Step<u32> {
    if !client.orders.apart {
        return Ok(client.board.next_task());
    }
    loop {
        let turn = turn(client);
        if client.board.take_turn(turn) {
            return Ok(layout::task(turn, client.node, client.nodes));
        }
        client.think(10)?;
    }
}

fn recent_task(client: &Client) -> Option<u32> {
    if !client.orders.apart {
        return client.board.newest_task(client.any_node());
    }
    let turn = turn(client).checked_sub(client.below(8) as u32)?;
    Some(layout::task(turn, client.any_node(), client.nodes))
}

fn read_inputs(client: &Client) -> Step<()> {
    for _ in 0..2 {
        let name = client.below(layout::SHADERS.into()) as u8;
        for folder in 0..=SHADER_HOME {
            read::read(client, Object::Shader { folder, name })?;
        }
    }
    for _ in 0..4 {
        // Two draws favour the low numbers, as a few textures are hot.
        let number = client.below(client.below(layout::TEXTURES.into()) + 1);
        read::read(client, Object::Texture(number as u16))?;
    }
    Ok(())
}

fn write_tile(client: &Client, tile: Object) -> Step<()> {
    let length = layout::length(tile);
    let mapping = client.chore(Chore::Map, || {
        let frame = File::options().read(true).write(true).create(true).truncate(false).clone();
        let frame = frame.open(layout::path(tile))?;
        client.lap();
        if frame.metadata()?.len() < layout::FRAME_LENGTH {
            client.lap();
            frame.set_len(layout::FRAME_LENGTH)?;
        }
        client.lap();
        Mapping::new(&frame, layout::offset(tile), length)
    })?;
    client.act(Request::Write(tile, 1), || {
        mapping.store(&stamp::encode(tile, 1, length), || client.lap());
        Ok(())
    })?;
    client.act(Request::Sync(tile), move || mapping.sync().inspect(|()| client.lap()))
}

pub fn append(client: &Client, log: Object, mut file: &File) -> Step<()> {
    let line = client.fresh_value() << 16 | u64::from(client.orders.place);
    client.act(Request::Append(log, line), || match file.write(&stamp::encode_line(line))? {
        stamp::LINE_LENGTH => Ok(()),
        count => Err(io::Error::other(format!("only {count} bytes were appended"))),
    })?;
    if client.one_in(4) {
        client.act(Request::Sync(log), || file.sync_data())?;
    }
    Ok(())
}

fn check_another_node(client: &Client) -> Step<()> {
    read::read_last_line(client, Object::Log(0))?;
    if let Some(task) = recent_task(client) {
        read::read(client, Object::Tile(task))?;
        read::read(client, Object::Output(task))?;
    }
    Ok(())
}
