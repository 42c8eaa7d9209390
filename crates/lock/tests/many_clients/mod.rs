//! Many clients and one master of every shard, joined as cheaply as possible.

use glockworks_lock::{
    Acquired, Client, ClientAction, ClientSettings, DEFAULT_WAIT, Epoch, Incarnation, Kind, LockId,
    Master, MasterAction, MasterId, MasterSettings, MasterView, Mode, Request, ShardId, Wait,
};
use glockworks_runtime::Instant;

pub fn lock(object: u64) -> LockId {
    LockId::new(Kind::Inode, object, 0)
}

pub struct Farm {
    pub clients: Vec<Client>,
    pub master: Master,
    pub now: Instant,
    epoch: u64,
    grants: u64,
}

impl Farm {
    pub fn new(clients: usize) -> Self {
        let settings = ClientSettings { max_cached_locks: 500_000, ..ClientSettings::default() };
        let mut farm = Self {
            clients: vec![Client::new(settings); clients],
            master: Master::new(MasterSettings::default()),
            now: Instant::ORIGIN,
            epoch: 0,
            grants: 0,
        };
        farm.replace_master();
        farm
    }

    /// Returns when every shard has been rebuilt.
    pub fn replace_master(&mut self) {
        self.epoch += 1;
        self.master = Master::new(MasterSettings::default());
        let live: Vec<Incarnation> = (0..self.clients.len() as u64).map(Incarnation).collect();
        live.iter().for_each(|&member| self.master.connected(member, self.now));
        let shards = ShardId::all().map(|shard| (shard, Epoch(self.epoch))).collect();
        self.master.apply_view(&MasterView { live, dead: Vec::new(), shards }, self.now);
        self.run(0);
        assert!(self.master.shards().iter().all(|shard| shard.awaited.is_empty()));
    }

    /// Takes the lock and leaves it cached.
    pub fn touch(&mut self, client: usize, lock: LockId, mode: Mode) {
        let request = Request::new(mode, Wait::Until(self.now + DEFAULT_WAIT));
        if !matches!(self.clients[client].acquire(lock, request, self.now), Acquired::Held(_)) {
            let before = self.grants;
            self.run(client);
            assert_eq!(self.grants, before + 1);
        }
        self.clients[client].unhold(lock, self.now);
        self.run(client);
    }

    /// Carries out this client's actions, and all that follow from them.
    pub fn run(&mut self, client: usize) {
        self.carry_out(client);
        while let Some(action) = self.master.poll_action() {
            if let MasterAction::Send { to: Incarnation(to), message } = action {
                self.clients[to as usize].handle(MasterId(self.epoch), message, self.now).unwrap();
                self.carry_out(to as usize);
            }
        }
    }

    fn carry_out(&mut self, index: usize) {
        let client = &mut self.clients[index];
        while let Some(action) = client.poll_action() {
            match action {
                ClientAction::Send { message, .. } => {
                    self.master.handle(Incarnation(index as u64), message, self.now);
                }
                ClientAction::Demote { lock, .. } => client.demoted(lock, self.now),
                ClientAction::Granted { .. } => self.grants += 1,
                _ => {}
            }
        }
    }
}
