//! Every method that peers call on each other, with its number and its allowed senders.
//!
//! [`Environment::serve`](super::Environment::serve) refuses other senders before it decodes the request, and does not
//! compile for a method that is missing here. The transport checks the senders of its own methods.
//! A released number is never reused.

use serde::{Deserialize, Serialize};

/// The peers that may call a method. A peer may always call itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Senders {
    /// Any key, also one that is removed or was never enrolled. The request carries its own proof.
    Guests,
    /// Any peer that is not removed.
    Members,
    /// A peer of a writer or an admin, or a server of any member.
    WritersAndServers,
    /// A peer of a writer or an admin.
    Writers,
    /// A server of any member.
    Servers,
}

/// Selects the handler of a request. Each crate owns one range of 100 numbers, listed in docs/design/architecture.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Method(pub u16);

impl Method {
    /// Returns whether a key that the destination's roster does not list may send this method.
    pub fn is_open_to_guests(self) -> bool {
        METHODS.iter().any(|declaration| declaration.method == self && declaration.senders == Senders::Guests)
    }
}

/// One row of [`METHODS`].
#[derive(Clone, Copy, Debug)]
pub struct MethodDeclaration {
    /// The number.
    pub method: Method,
    /// The name of the constant in [`Method`].
    pub name: &'static str,
    /// Who may call it.
    pub senders: Senders,
}

macro_rules! declare_methods {
    ($($number:literal $name:ident: $senders:ident,)*) => {
        impl Method {$(
            #[doc = concat!("Open to [`Senders::", stringify!($senders), "`].")]
            pub const $name: Self = Self($number);
        )*}

        /// All methods, in ascending order.
        pub const METHODS: &[MethodDeclaration] =
            &[$(MethodDeclaration { method: Method::$name, name: stringify!($name), senders: Senders::$senders },)*];
    };
}

declare_methods! {
    // net
    93 GET_LINK_RATES: Members,
    94 PROBE_LINK: Servers,
    95 ANNOUNCE_LINK: Servers,
    96 DECLARE_VISIT: Members,
    97 FIND_SERVERS: Members,
    98 GET_ADDRESSES: Members,
    99 SEND_BATCH: Members,

    // roster
    100 PULL_ROSTER: Guests,
    101 NOTIFY_ROSTER: Members,
    102 OFFER_ROSTER: Guests,
    103 LOCATE_FORK: Members,

    // metadata::namespace
    180 QUERY_CATALOG: Members,
    185 AWAIT_DIRECTORY_REPAIRS: Writers,

    // consensus::heads
    200 COMPARE_RANGES: Servers,
    201 FETCH_HEADS: Servers,

    // consensus::admission
    290 REQUEST_PERMITS: Members,
    291 REPORT_WRITES: WritersAndServers,
    292 ANNOUNCE_CONGESTION: Servers,

    // consensus::paxos
    300 PREPARE: WritersAndServers,
    301 ACCEPT: WritersAndServers,
    302 READ_LOG: Members,
    303 RENEW: Writers,
    304 QUERY_SHARD: Servers,
    306 AWAIT_SLOT: Members,
    307 FAST_ACCEPT: Writers,
    311 DECIDED: Members,
    312 SYNC_HEAD: Members,
    313 ABANDON: WritersAndServers,
    314 KNOWN_INCARNATIONS: Servers,
    315 READ_RECORDS: Members,
    316 READ_VERSIONS: Members,
    317 READ_OUTCOME: Members,
    318 REQUEST_EPOCH: Servers,
    350 LEARN_SHARDS: Servers,
    354 QUERY_SHARDS: Servers,
    355 AWAIT_CUTOVERS: Members,
    356 READ_STATES: Servers,
    357 LOOK_UP_HEADS: Members,
    370 FENCE_SHARDS: WritersAndServers,

    // metadata::gossip
    371 FETCH_VOLUME_ROOT: Members,
    372 STORE_VOLUME_ROOT: Writers,
    400 HEARTBEAT: Servers,
    401 ANNOUNCE_RECORDS: Members,
    402 COMPARE_SHARDS: Servers,
    403 LOOK_UP_FILES: Members,
    404 QUERY_HEADS: Members,
    405 POLL: Members,
    406 QUERY_CLOSURES: Members,
    407 REPORT_SUSPECT: Servers,
    408 REQUEST_LEASE_OFFER: Writers,
    409 GET_VOLUME_USAGE: Members,
    410 LIST_MASS_CHANGES: Writers,
    411 DISMISS_MASS_CHANGES: Writers,
    420 CONFIRM_HEADS: Servers,
    421 QUERY_VERSIONS: Members,
    430 HINT_HEADS: Servers,
    431 FETCH_HINTED_HEADS: Servers,
    450 UPDATE_PROPOSAL: WritersAndServers,
    451 AWAIT_PROPOSAL: Members,

    // blocks::transfer
    600 PING: Members,
    601 STORE_OBJECT: WritersAndServers,
    602 REQUEST_RECEIPT: Writers,
    603 FETCH_OBJECTS: Members,
    604 LOCATE_OBJECTS: Members,
    605 CONFIRM_TREES: Members,
    606 PUSH_OBJECTS: WritersAndServers,
    607 SUBSCRIBE: Members,
    608 ANNOUNCE_OBJECTS: WritersAndServers,
    609 REGISTER_SUBSCRIPTION: Members,
    610 QUERY_PROGRESS: Members,
    611 FIND_COPIES: Members,
    612 FIND_OBJECTS: Members,
    613 FIND_HOLDERS: Members,
    615 FETCH_RECENT_TREE: Members,
    620 SEND_FRAGMENT: WritersAndServers,
    621 RENEW_UPLOAD: WritersAndServers,
    622 AWAIT_RECEIPT: Servers,
    630 STORE_DELTA: Writers,
    631 LIST_DELTA: Servers,
    660 LIST_MISSING_OBJECTS: Servers,

    // consensus::membership
    800 ENROL: Guests,
    801 FETCH_ENROLMENT_RECORDS: Guests,
    802 GET_BOOT_ID: Members,
    803 GET_WALL_TIME: Members,
    804 LIST_CATCHING_UP_SHARDS: Members,
    807 REGISTER_BOOT: Servers,
    808 LIST_BOOTS: Servers,
    809 LIST_HOME_KEY_VERSIONS: Members,
    810 PROPOSE_RECOVERY: Writers,
    830 REPORT_SILENT_ATTESTERS: WritersAndServers,
    850 FETCH_TICKET: Writers,
    851 COMPARE_UNDONE_BRANCHES: Members,
    852 REPORT_UNDONE_BRANCH: Members,
    880 SHARE_VOLUME_KEYS: Writers,

    // blocks::repair
    900 COPY_REPLICA: Servers,
    901 GET_REPAIR_REPORT: Members,
    903 GET_REPAIR_SUMMARY: Members,
    904 CONFIRM_RETENTION: Servers,
    905 REPORT_LAPTOP: Members,
    906 CREATE_CHECKPOINT: Servers,
    907 WITNESS_EXPIRY: Servers,
    908 SEARCH_OBJECTS: Writers,
    950 LIST_FINAL_CHECKPOINTS: Servers,
    960 KEEP_REPLICAS: Servers,
    961 GET_RETAINED_BYTES: Servers,
    970 LIST_OFF_SITE_VERSIONS: Servers,
    971 PLAN_ROLLBACKS: Writers,
    972 FIND_RESTORED_VERSION: Members,
    973 FIND_MOVED_FILE: Writers,

    // drive and node
    1000 FORWARD_APPEND: Writers,
    1001 ENCRYPT_SEGMENT: Writers,
    1002 GET_APPEND_PROGRESS: Writers,
    1010 REPORT_USAGE: Members,
    1011 GET_USAGE_TOTALS: Members,
    1012 LIST_USAGE_REPORTS: Members,
    1013 ANNOUNCE_RELAY: Members,
    1019 MANAGE_PINS: Writers,
}

const _: () = {
    let mut index = 1;
    while index < METHODS.len() {
        assert!(METHODS[index - 1].method.0 < METHODS[index].method.0, "method numbers must be unique and ascending");
        index += 1;
    }
};

impl Method {
    /// Returns this method's row of [`METHODS`].
    ///
    /// # Panics
    ///
    /// If there is none. In a constant, that is a compile error.
    pub const fn get_declaration(self) -> MethodDeclaration {
        let mut index = 0;
        while index < METHODS.len() {
            if METHODS[index].method.0 == self.0 {
                return METHODS[index];
            }
            index += 1;
        }
        panic!("declare the method and its allowed senders in protocol/core/src/environment/methods.rs");
    }
}
