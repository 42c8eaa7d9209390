//! The machine's event loop: nothing that is woken is forgotten, and nobody is starved.

use std::cell::{Cell, RefCell};
use std::future::{pending, poll_fn};
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use glockworks_runtime::{
    Seat, Socket, Tasks, block_on, next_turn, now, sleep, sleep_until, spawn, timeout, wake_last,
    yield_now,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};

/// The limit is kept by another thread, since a timer would hide a lost wake by polling again.
fn run<T: Send + 'static>(test: impl AsyncFnOnce() -> T + Send + 'static) -> T {
    let (done, outcome) = std::sync::mpsc::channel();
    thread::spawn(move || done.send(block_on(test())).ok());
    outcome.recv_timeout(Duration::from_secs(100)).expect("the test hung or failed")
}

#[test]
fn no_wake_from_another_thread_is_lost() {
    run(async || {
        let converse = async |_| {
            let (ask, questions) = std::sync::mpsc::channel::<oneshot::Sender<()>>();
            thread::spawn(move || questions.iter().for_each(|answer| answer.send(()).unwrap()));
            let (done, finished) = oneshot::channel();
            spawn(async move {
                for _ in 0..5_000 {
                    let (answer, answered) = oneshot::channel();
                    ask.send(answer).unwrap();
                    answered.await.unwrap();
                }
                done.send(()).unwrap();
            });
            finished.await.unwrap();
        };
        join_all((0..4).map(converse)).await;
    });
}

#[test]
fn a_wake_from_another_loop_reaches_the_right_one() {
    let (sender, mut receiver) = mpsc::channel(1);
    thread::spawn(move || {
        block_on(async {
            for number in 0..2_000 {
                sender.send(number).await.unwrap();
            }
        });
    });
    run(async move || {
        for number in 0..2_000 {
            assert_eq!(receiver.recv().await, Some(number));
        }
    });
}

#[test]
fn tasks_start_in_order_whatever_their_places_held_before() {
    run(async || {
        let stale = Rc::new(RefCell::new(Waker::noop().clone()));
        let keep = Rc::clone(&stale);
        let order = Rc::new(RefCell::new(Vec::new()));
        spawn(poll_fn(move |context| {
            context.waker().wake_by_ref();
            keep.replace(context.waker().clone());
            Poll::Ready(())
        }));
        for round in 0..3 {
            yield_now().await;
            stale.borrow().wake_by_ref();
            for number in 0..3 {
                let order = Rc::clone(&order);
                spawn(async move { order.borrow_mut().push(3 * round + number) });
            }
        }
        next_turn().await;
        assert_eq!(order.take(), Vec::from_iter(0..9));
    });
}

#[test]
fn a_task_woken_last_follows_a_chain_of_others_but_is_not_starved_by_it() {
    run(async || {
        for (length, reached) in [(10, 10..=10), (10_000, 1..=100)] {
            let steps = Rc::new(Cell::new(0));
            let (counted, mut has_waited) = (Rc::clone(&steps), false);
            next_turn().await;
            spawn(async move {
                for _ in 0..length {
                    counted.update(|steps| steps + 1);
                    yield_now().await;
                }
            });
            poll_fn(|context| {
                if std::mem::replace(&mut has_waited, true) {
                    return Poll::Ready(());
                }
                wake_last(context.waker().clone());
                Poll::Pending
            })
            .await;
            assert!(reached.contains(&steps.get()), "{}", steps.get());
        }
    });
}

#[test]
fn timers_fire_in_order_and_never_early_among_many_cancelled_ones() {
    run(async || {
        let (start, (fired, mut order)) = (now(), mpsc::unbounded_channel());
        for step in [30, 10, 40, 0, 20] {
            let (deadline, fired) = (start + Duration::from_millis(step), fired.clone());
            spawn(async move {
                sleep_until(deadline).await;
                fired.send((step, now() >= deadline)).unwrap();
            });
        }
        for limit in (0..1_000).map(|number| Duration::from_millis(number % 50)) {
            timeout(limit, yield_now()).await.unwrap();
        }
        for step in [0, 10, 20, 30, 40] {
            assert_eq!(order.recv().await, Some((step, true)));
        }
        assert!(timeout(Duration::MAX, sleep(Duration::from_millis(60))).await.is_ok());
    });
}

#[test]
fn busy_tasks_and_an_endless_stream_do_not_starve_a_timer() {
    run(async || {
        let mut zeros = glockworks_runtime::Source::new(UnixStream::pair().unwrap().0);
        spawn(async move {
            while poll_fn(|context| zeros.poll_read(context, |_| Ok(0))).await.is_ok() {}
        });
        spawn(async {
            loop {
                yield_now().await;
            }
        });
        sleep(Duration::from_millis(5)).await;
    });
}

#[test]
fn an_end_that_came_with_the_last_bytes_is_seen() {
    run(async || {
        let (near, mut far) = UnixStream::pair().unwrap();
        let mut near = Socket::new(near).unwrap();
        assert!(timeout(Duration::ZERO, near.read_u8()).await.is_err());
        far.write_all(b"last").unwrap();
        drop(far);
        let mut buffer = [0; 64];
        assert_eq!(near.read(&mut buffer).await.unwrap(), 4);
        assert_eq!(near.read(&mut buffer).await.unwrap(), 0);
    });
}

#[test]
fn a_socket_moves_between_loops_in_the_middle_of_a_stream() {
    let (near, far) = UnixStream::pair().unwrap();
    let (mut near, mut far) = (Socket::new(near).unwrap(), Socket::new(far).unwrap());
    thread::spawn(move || {
        for number in 0..8 {
            block_on(far.write_all(&vec![number; 1 << 20])).unwrap();
        }
    });
    for number in 0..8 {
        near = run(async move || {
            let mut bytes = vec![0; 1 << 20];
            near.read_exact(&mut bytes).await.unwrap();
            assert!(bytes.iter().all(|&byte| byte == number));
            near
        });
    }
}

#[test]
fn a_stopped_group_and_an_ended_loop_drop_their_tasks() {
    let (outliving, mut dropped) = oneshot::channel::<()>();
    run(async || {
        let (group, (grouped, ended)) = (Tasks::default(), oneshot::channel::<()>());
        let hold = async |held| {
            let _held = held;
            pending::<()>().await;
        };
        group.spawn(hold(grouped));
        spawn(hold(outliving));
        next_turn().await;
        group.stop();
        assert!(ended.await.is_err());
    });
    assert_eq!(dropped.try_recv(), Err(oneshot::error::TryRecvError::Closed));
}

#[test]
fn a_resumed_task_runs_only_once_its_seat_is_woken_and_ends_with_its_group() {
    block_on(async {
        let (tasks, ran) = (Tasks::default(), Rc::new(RefCell::new(Vec::new())));
        let resume = |seat, name| {
            let ran = Rc::clone(&ran);
            tasks.resume(seat, async move { ran.borrow_mut().push(name) });
        };
        // Its wake must not go to whoever sits there next.
        Seat::reserve().waker().wake();
        let [early, late, never] = [(); 3].map(|()| Seat::reserve());
        let late_waker = late.waker();
        early.waker().wake();
        resume(early, "early");
        resume(late, "late");
        resume(never, "never");
        next_turn().await;
        assert_eq!(*ran.borrow(), ["early"]);
        late_waker.wake();
        next_turn().await;
        tasks.stop();
        next_turn().await;
        assert_eq!(Rc::into_inner(ran).unwrap().into_inner(), ["early", "late"]);
    });
}
