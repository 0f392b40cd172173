package dev.fenceline.consensus;

/** Why a replica that seals its commit votes also confirms a block directly. */
public enum FallbackCause {
  /** Fewer than 4 peers can open its vote. */
  MISSING_KEYS,

  /** The block, or two recent ones, stayed uncommitted after a sealed vote. */
  TIMEOUT
}
