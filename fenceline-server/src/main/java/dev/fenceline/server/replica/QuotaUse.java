package dev.fenceline.server.replica;

/** The used share of the most exhausted limit of each kind. Refusals begin near 1. */
public record QuotaUse(double reservationRatio, double provisionalRatio) {}
