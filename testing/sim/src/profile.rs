//! The kinds of schedule. Some rules matter only when four or five events coincide, so most profiles spend all their
//! operations and faults on one part of the protocol. A schedule uses a random subset of each list of its profile.

use self::Change::*;
use self::Fault::*;
use self::Operation::*;

#[derive(Clone, Copy, Debug)]
pub enum Change {
    ReplaceAcceptors,
    RemovePeer,
    RemoveMember,
    DemoteMember,
    DrainServer,
    Join,
    /// Creates or moves a home.
    PlaceHome,
}

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Append,
    /// Makes the file so large that a fast commit sends the acceptors only a delta.
    AppendLarge,
    AppendInBatch,
    Overwrite,
    Patch,
    /// Changes an attribute, so that two versions name one tree.
    Touch,
    Delete,
    WriteUnderLease,
    SaveFileSet,
    /// Changes the parts of a shapefile in overlapping calls.
    UploadShapefile,
    MoveFile,
    ChangeTree,
    SaveInNewDirectories,
    WriteBesideMove,
    Read,
    List,
    ReadHistory,
    ReadContent,
    Pin,
    Watch,
    WatchPrefix,
    RenameRepeatedly,
    SaveLargeFileSet,
    /// So many saves at once that their records share signatures.
    SaveBatch,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Crash,
    PowerLossEverywhere,
    OldDisk,
    EmptyDisk,
    /// Each of the latest voters loses its disk, as soon as the fault bound allows.
    EmptyDisksOfVoters,
    Pause,
    Suspend,
    /// A pause that the monotonic clock does not count.
    Freeze,
    Isolation,
    Partition,
    /// The peer's site loses its uplink.
    SiteOutage,
    /// All peers of that site lose their power.
    SitePowerLoss,
    /// Two servers and the given peer exchange only heartbeats with the others, so they miss moves and go on writing.
    StaleMinority,
    OneWayPartition,
    ClockSkew,
    FullDisk,
    SlowDisk,
}

pub struct Profile {
    pub name: &'static str,
    pub server_counts: &'static [u32],
    /// Without announcements a Prepare waits about 300 ms for its predecessor, so a faster pace would decide little.
    pub min_pace_ms: f64,
    pub max_pace_ms: f64,
    /// The choices of [`crate::plan::Plan::max_body_length`].
    pub body_lengths: &'static [usize],
    /// Whether the clients first save one large file, and then change only that.
    pub has_large_file: bool,
    pub retention_seconds: &'static [u64],
    /// Whether records are collected after the retention period. Clients then do not repeat their keys.
    pub collects_records: bool,
    pub operations: &'static [Operation],
    pub changes: &'static [Change],
    pub change_counts: &'static [usize],
    pub timed_faults: &'static [Fault],
    /// These strike a peer just after it has sent a promise, a vote or its state.
    pub triggered_faults: &'static [Fault],
    pub trigger_probabilities: &'static [f64],
    /// Probability that decisions spread only through the commit protocol's own requests.
    pub announcement_loss_probability: f64,
    /// Probability that the roster log stops after a few changes, which keeps a handover open.
    pub roster_outage_probability: f64,
}

impl std::fmt::Debug for Profile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.name)
    }
}

/// A schedule with homes has these besides those of its profile.
pub const SITE_FAULTS: [Fault; 3] = [SiteOutage, SiteOutage, SitePowerLoss];

pub const LONG_RETENTION_SECONDS: u64 = 86_400;

const MIXED: Profile = Profile {
    name: "mixed",
    server_counts: &[4, 4, 5, 5, 5, 6, 6, 7, 8],
    min_pace_ms: 5.0,
    max_pace_ms: 300.0,
    body_lengths: &[100, 100, 10_000],
    has_large_file: false,
    retention_seconds: &[LONG_RETENTION_SECONDS],
    collects_records: false,
    operations: &[
        Append,
        AppendInBatch,
        Overwrite,
        Patch,
        Touch,
        Delete,
        WriteUnderLease,
        SaveFileSet,
        UploadShapefile,
        MoveFile,
        ChangeTree,
        SaveInNewDirectories,
        Read,
        List,
        ReadHistory,
        ReadContent,
        Pin,
        Watch,
    ],
    changes: &[ReplaceAcceptors, RemovePeer, RemoveMember, DemoteMember, DrainServer, Join],
    change_counts: &[0, 1, 2, 4],
    timed_faults: &[
        Crash,
        PowerLossEverywhere,
        OldDisk,
        EmptyDisk,
        Pause,
        Suspend,
        Freeze,
        Isolation,
        Partition,
        OneWayPartition,
        ClockSkew,
        FullDisk,
        SlowDisk,
    ],
    triggered_faults: &[Crash, OldDisk, EmptyDisk, Pause, Isolation],
    trigger_probabilities: &[0.0, 0.0, 0.03, 0.15],
    announcement_loss_probability: 0.3,
    roster_outage_probability: 0.05,
};

const DISK_LOSS: Profile = Profile {
    name: "disk loss",
    server_counts: &[4, 5, 5, 5, 6],
    min_pace_ms: 40.0,
    body_lengths: &[0, 0, 0, 100],
    operations: &[Append],
    change_counts: &[0],
    timed_faults: &[Crash, PowerLossEverywhere, OldDisk, ClockSkew],
    triggered_faults: &[OldDisk, EmptyDisk, EmptyDisksOfVoters, EmptyDisksOfVoters, PowerLossEverywhere],
    trigger_probabilities: &[0.0, 0.1, 0.3],
    announcement_loss_probability: 0.8,
    ..MIXED
};

const REPLACEMENT: Profile = Profile {
    name: "replacement",
    server_counts: &[5, 6, 7, 8, 8],
    changes: &[ReplaceAcceptors, ReplaceAcceptors, ReplaceAcceptors, DemoteMember],
    change_counts: &[1, 3],
    timed_faults: &[EmptyDisk, EmptyDisksOfVoters, Partition, ClockSkew],
    triggered_faults: &[OldDisk, EmptyDisk, EmptyDisksOfVoters],
    trigger_probabilities: &[0.0, 0.0, 0.1],
    roster_outage_probability: 0.6,
    ..DISK_LOSS
};

const ROTATION: Profile = Profile {
    name: "rotation",
    server_counts: &[4, 5, 5, 6],
    min_pace_ms: 80.0,
    operations: &[Append, Append, AppendInBatch, SaveFileSet, UploadShapefile],
    changes: &[DemoteMember],
    change_counts: &[2, 4],
    timed_faults: &[Pause, OneWayPartition, ClockSkew, SlowDisk],
    trigger_probabilities: &[0.0, 0.0, 0.0, 0.03],
    announcement_loss_probability: 0.6,
    ..MIXED
};

const GATE: Profile = Profile {
    name: "gate",
    operations: &[Read, Read, List, SaveFileSet, MoveFile, Watch],
    change_counts: &[0],
    timed_faults: &[OldDisk, OldDisk, OldDisk, Partition],
    trigger_probabilities: &[0.0],
    announcement_loss_probability: 0.6,
    ..MIXED
};

const CONTENTION: Profile = Profile {
    name: "contention",
    operations: &[ChangeTree, ChangeTree, AppendInBatch, WriteUnderLease, SaveFileSet, UploadShapefile, MoveFile, List],
    change_counts: &[0, 0, 1],
    timed_faults: &[Pause, Suspend, Freeze, ClockSkew],
    trigger_probabilities: &[0.0],
    announcement_loss_probability: 0.1,
    ..MIXED
};

/// The pace is slow enough for most transactions to commit.
const EVENTS: Profile = Profile {
    name: "events",
    server_counts: &[4, 5, 6],
    min_pace_ms: 200.0,
    operations: &[SaveFileSet, SaveFileSet, MoveFile, ChangeTree, ChangeTree, SaveInNewDirectories, Watch, Watch],
    timed_faults: &[Pause, Isolation],
    announcement_loss_probability: 0.1,
    ..GATE
};

/// Servers lose their disks, drain and leave while content is on its way to them.
const REPLICATION: Profile = Profile {
    name: "replication",
    server_counts: &[5, 6, 7, 8],
    min_pace_ms: 100.0,
    max_pace_ms: 600.0,
    operations: &[Append, Overwrite, Patch, Touch, SaveFileSet, MoveFile, ReadContent, Pin],
    changes: &[DrainServer, DrainServer, RemovePeer, RemoveMember, ReplaceAcceptors, Join],
    timed_faults: &[Crash, PowerLossEverywhere, OldDisk, EmptyDisk, FullDisk, Isolation],
    announcement_loss_probability: 0.2,
    ..MIXED
};

/// The schedule lasts many retention periods, and longer than a tree that no version names is kept.
const COLLECTION: Profile = Profile {
    name: "collection",
    server_counts: &[4, 5, 6],
    min_pace_ms: 500.0,
    max_pace_ms: 2000.0,
    retention_seconds: &[1, 4],
    change_counts: &[0, 0, 1],
    timed_faults: &[Crash, OldDisk, Pause, Suspend, Isolation, ClockSkew],
    ..REPLICATION
};

const NEW_DIRECTORIES: Profile = Profile {
    name: "new directories",
    server_counts: &[4, 5, 5, 6],
    min_pace_ms: 100.0,
    body_lengths: &[0, 100],
    operations: &[SaveInNewDirectories, SaveInNewDirectories, SaveInNewDirectories, ChangeTree, List, Watch],
    changes: &[DemoteMember],
    change_counts: &[0, 0, 1],
    timed_faults: &[Crash, Pause, Isolation, OneWayPartition],
    trigger_probabilities: &[0.0, 0.0, 0.03],
    ..MIXED
};

/// Peers miss the moves of directories, and calls overlap their retries.
const MOVED_DIRECTORIES: Profile = Profile {
    name: "moved directories",
    min_pace_ms: 200.0,
    operations: &[WriteBesideMove, WriteBesideMove, WriteBesideMove, WriteBesideMove, ChangeTree, List],
    announcement_loss_probability: 0.3,
    ..NEW_DIRECTORIES
};

/// The faults last long enough for a fence to suspend an attester, and acceptors are replaced or lose their disks meanwhile.
const FENCES: Profile = Profile {
    name: "fences",
    server_counts: &[5, 5, 6, 7],
    min_pace_ms: 1000.0,
    max_pace_ms: 2000.0,
    body_lengths: &[0],
    operations: &[WriteBesideMove],
    changes: &[ReplaceAcceptors],
    timed_faults: &[StaleMinority, StaleMinority, StaleMinority, Crash, OldDisk, PowerLossEverywhere],
    roster_outage_probability: 0.1,
    ..MOVED_DIRECTORIES
};

/// Peers that are cut off, or have lost their disks, list files whose moves they have received in part.
const VIEWS: Profile = Profile {
    name: "views",
    min_pace_ms: 150.0,
    body_lengths: &[0, 100],
    operations: &[RenameRepeatedly, RenameRepeatedly, RenameRepeatedly, List, List, List, List, SaveLargeFileSet],
    timed_faults: &[Isolation, Isolation, Partition, OneWayPartition, OldDisk, EmptyDisk],
    announcement_loss_probability: 0.4,
    ..GATE
};

/// Streams lag while directories enter and leave their prefixes, and the writers' clocks are wrong.
const PREFIXES: Profile = Profile {
    name: "prefixes",
    operations: &[WriteBesideMove, WriteBesideMove, WriteBesideMove, WatchPrefix, WatchPrefix],
    change_counts: &[0],
    timed_faults: &[ClockSkew, ClockSkew, Isolation, Pause],
    trigger_probabilities: &[0.0],
    ..MOVED_DIRECTORIES
};

const DELTAS: Profile = Profile {
    name: "deltas",
    server_counts: &[4, 5, 6, 7, 8],
    max_pace_ms: 1500.0,
    body_lengths: &[100],
    has_large_file: true,
    retention_seconds: &[1, LONG_RETENTION_SECONDS, LONG_RETENTION_SECONDS],
    operations: &[Append, Patch, Patch, Touch, ReadContent, Pin],
    change_counts: &[0, 0, 1, 2],
    ..REPLICATION
};

/// Calls, pauses and partitions outlast the lifetime of records. Without content, no expiry delays their collection.
const RECORDS: Profile = Profile {
    name: "records",
    server_counts: &[4, 5, 5, 6, 7],
    min_pace_ms: 700.0,
    max_pace_ms: 2500.0,
    body_lengths: &[0, 0, 100],
    retention_seconds: &[1, 1, 3],
    collects_records: true,
    change_counts: &[0, 0, 1, 2],
    announcement_loss_probability: 0.2,
    roster_outage_probability: 0.0,
    ..MIXED
};

/// Peers miss transactions whose parts are collected before they return.
const COLLECTED_PARTS: Profile = Profile {
    name: "collected parts",
    operations: &[SaveFileSet, SaveFileSet, MoveFile, RenameRepeatedly, Overwrite, Read, Read, List, Pin, Watch],
    changes: &[ReplaceAcceptors, Join],
    change_counts: &[0, 0, 1],
    timed_faults: &[Isolation, Isolation, Isolation, Partition, Pause, Crash, OldDisk],
    trigger_probabilities: &[0.0, 0.0, 0.03],
    ..RECORDS
};

/// Faults and rivals strike single records of a batch.
const BATCHES: Profile = Profile {
    name: "batches",
    server_counts: &[5, 5, 6, 7],
    min_pace_ms: 60.0,
    body_lengths: &[0, 100, 100],
    operations: &[SaveBatch],
    change_counts: &[0, 0, 1, 2],
    trigger_probabilities: &[0.0, 0.003, 0.02],
    ..MIXED
};

pub const BATCH_PROFILES: [&Profile; 1] = [&BATCHES];

pub const RECORD_PROFILES: [&Profile; 2] = [&RECORDS, &COLLECTED_PARTS];

pub const PROFILES: [&Profile; 17] = [
    &DELTAS,
    &MIXED,
    &MIXED,
    &DISK_LOSS,
    &DISK_LOSS,
    &REPLACEMENT,
    &ROTATION,
    &GATE,
    &CONTENTION,
    &EVENTS,
    &REPLICATION,
    &COLLECTION,
    &NEW_DIRECTORIES,
    &MOVED_DIRECTORIES,
    &FENCES,
    &VIEWS,
    &PREFIXES,
];
