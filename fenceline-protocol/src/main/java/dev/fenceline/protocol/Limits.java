package dev.fenceline.protocol;

/** Size limits of the protocol. Text lengths are in UTF-8 bytes. */
public final class Limits {
  public static final int MAX_BRANCHES = 16;
  public static final int MAX_EFFECTS_PER_BRANCH = 256;
  public static final int MAX_PART_BYTES = 64 << 10;
  public static final int MAX_GROUPS_PER_ATTEMPT = 32;
  public static final int MAX_TIMESTAMP_WINDOW_MS = 60_000;
  public static final int MAX_NAME_BYTES = 128;
  public static final int MAX_TEXT_BYTES = 1024;
  public static final int MAX_COMMAND_RESULT_BYTES = 256;
  public static final int MAX_REPORTS_PER_UPDATE = 256;
  public static final int MAX_RETURNED_CURSORS = 2 * MAX_REPORTS_PER_UPDATE;
  public static final int MAX_OUTAGE_LIST_BYTES = 48 << 10;

  /** The blocked windows of one resource. They are stored in its row, and read in one answer. */
  public static final int MAX_BLOCKED_WINDOWS = 128;

  public static final int MAX_PAGE_SIZE = 1000;

  /** A replica's page of a snapshot ends with the resource that reaches one of these counts. */
  public static final int MAX_SCAN_RESOURCES = 512;

  public static final int MAX_SCAN_LEASES = 4096;
  public static final int MAX_LAUNCHES_PER_BATCH = 4096;
  public static final int MAX_REQUESTS_PER_BATCH = 256;
  public static final int MAX_BATCH_BYTES = 512 << 10;

  /** The total size of the parts that one batch names in its group. */
  public static final int MAX_BATCH_PART_BYTES = 1 << 20;

  /** A block's payload and parts together. */
  public static final int MAX_BLOCK_BYTES = 4 << 20;

  /** A block's results or a row of the state above this size travels in several messages. */
  public static final int MAX_FRAGMENT_BYTES = 2 << 20;

  /** The size of a value that a recipient assembles from fragments. */
  public static final int MAX_ASSEMBLED_BYTES = 64 << 20;

  public static final int MAX_FRAME_BYTES = 16 << 20;
  public static final int MAX_RECEIPTS_PER_PROOF = 256;

  /** The messages, strings and byte strings in a frame, a batch or a payload, at any depth. */
  public static final int MAX_VALUES_PER_MESSAGE = 1 << 18;

  /** The input and output that a replica buffers for all peers outside its group together. */
  public static final int MAX_CLIENT_BUFFER_BYTES = 64 << 20;

  /** The listen backlog of a metrics port. Prometheus's own server has 3, and so drops a burst. */
  public static final int METRICS_BACKLOG = 512;

  /** A page of a zone move is closed at the record that reaches this size. */
  public static final int ZONE_PAGE_BYTES = 64 << 10;

  /** The longest freeze of a moving zone. */
  public static final int MAX_ZONE_FREEZE_MS = 10_000;

  /** A leader's block interval is at most this multiple of {@code max_block_interval_us}. */
  public static final int MAX_BLOCK_INTERVAL_MULTIPLE = 3;

  private Limits() {}
}
