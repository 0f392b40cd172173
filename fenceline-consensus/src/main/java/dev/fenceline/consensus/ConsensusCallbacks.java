package dev.fenceline.consensus;

/** Everything that consensus calls in the replica, with one interface for each concern. */
public record ConsensusCallbacks(
    Application application,
    RequestSource requests,
    StorageStatus storage,
    VoteAuthentication authentication,
    ConsensusObserver observer) {}
