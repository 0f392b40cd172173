package dev.fenceline.examples;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Keeps effects, the state of commands and the positions in one SQLite database. Thread-safe. */
final class EffectStore implements AutoCloseable {
  /** Blocks through {@code replayEnd} may have been delivered before this database existed. */
  record SavedPosition(Position position, Position replayEnd, boolean skipsCommands) {
    boolean skipsCommandsAt(Position block) {
      return skipsCommands && isReplayed(block);
    }

    boolean isReplayed(Position block) {
      return block.getSequence() <= replayEnd.getSequence()
          && block.getEpoch() <= replayEnd.getEpoch();
    }
  }

  record Command(long id, String resource, String text) {}

  private interface Transaction {
    void execute() throws SQLException;
  }

  private static final String SCHEMA =
      """
      CREATE TABLE positions (
        group_id INTEGER PRIMARY KEY, position TEXT NOT NULL,
        replay_end INTEGER NOT NULL, skips_commands INTEGER NOT NULL);
      CREATE TABLE effects (
        id INTEGER PRIMARY KEY, resource TEXT NOT NULL, version INTEGER NOT NULL,
        effect_index INTEGER NOT NULL, branch_id TEXT NOT NULL, commit_timestamp INTEGER NOT NULL,
        op TEXT NOT NULL, text TEXT NOT NULL, lease_start INTEGER, lease_end INTEGER,
        amount INTEGER, command_state TEXT, UNIQUE (branch_id, resource, effect_index));
      CREATE INDEX pending_commands ON effects (id) WHERE command_state = 'PENDING';
      """;

  /** From schema version 0 to 1. Older commands count as those of the first group. */
  private static final String UPGRADE =
      """
      ALTER TABLE positions ADD replay_end_epoch INTEGER NOT NULL DEFAULT 0;
      UPDATE positions SET replay_end_epoch = 9223372036854775807 WHERE replay_end > 0;
      ALTER TABLE effects ADD group_id INTEGER;
      UPDATE effects SET group_id = (SELECT min(group_id) FROM positions)
        WHERE command_state IS NOT NULL;
      PRAGMA user_version = 1;
      """;

  private final Connection connection;
  private OptionalInt sharedConsumer = OptionalInt.empty();

  private EffectStore(Path file) throws SQLException {
    // The default rollback journal, because WAL mode discards commits after a damaged frame.
    connection =
        DriverManager.getConnection(
            "jdbc:sqlite:" + file.toUri() + "?mode=rw&synchronous=EXTRA&busy_timeout=30000");
  }

  /** Creates a database that starts each group at the value for its head. */
  static void createDatabase(
      Path file,
      Map<Position, Position> startsByHead,
      boolean skipsCommands,
      OptionalInt sharedConsumer)
      throws IOException, SQLException {
    try (EffectStore store = new EffectStore(Files.createFile(file));
        Statement statement = store.connection.createStatement()) {
      store.runTransaction(
          () -> {
            statement.executeUpdate(SCHEMA + UPGRADE);
            if (sharedConsumer.isPresent()) {
              statement.executeUpdate("CREATE TABLE shared_consumer (consumer INTEGER NOT NULL)");
              store.executeUpdate(
                  "INSERT INTO shared_consumer VALUES (?)", sharedConsumer.getAsInt());
            }
            for (Map.Entry<Position, Position> start : startsByHead.entrySet()) {
              store.addGroup(start.getValue(), start.getKey(), skipsCommands);
            }
          });
    }
  }

  /** Fails on a missing or damaged database, since a new one would repeat commands. */
  static EffectStore openDatabase(Path file) throws SQLException {
    if (Files.notExists(file)) {
      throw new SQLException(file + " does not exist; check the mount, or create it with init");
    }
    EffectStore store = new EffectStore(file);
    try {
      try (Statement statement = store.connection.createStatement();
          ResultSet rows = statement.executeQuery("PRAGMA integrity_check(1)")) {
        if (!rows.getString(1).equals("ok")) {
          throw new SQLException(file + " is damaged: " + rows.getString(1));
        }
      }
      store.upgradeSchema();
      store.executeUpdate("CREATE TEMP TABLE running_commands (resource TEXT PRIMARY KEY)");
      store.sharedConsumer = store.loadSharedConsumer();
    } catch (SQLException exception) {
      store.close();
      throw exception;
    }
    return store;
  }

  /** The blocks through {@code head} may have been delivered before, to another database. */
  synchronized void addGroup(Position start, Position head, boolean skipsCommands)
      throws SQLException {
    executeUpdate(
        "INSERT INTO positions VALUES (?, ?, ?, ?, ?)",
        head.getGroup(),
        start.toString(),
        head.getSequence(),
        skipsCommands,
        head.getEpoch());
    notifyAll();
  }

  /** Fails for a pending command of a group outside {@code groups}, since it could never start. */
  synchronized void checkPendingGroups(List<Integer> groups) throws SQLException {
    try (PreparedStatement query =
            prepareStatement(
                "SELECT DISTINCT group_id FROM effects WHERE command_state = 'PENDING'");
        ResultSet rows = query.executeQuery()) {
      while (rows.next()) {
        if (!groups.contains(rows.getInt(1))) {
          throw new SQLException(
              "group=%d has pending commands, and this consumer no longer has that group; add it with `fenceline member edit` until they have run"
                  .formatted(rows.getInt(1)));
        }
      }
    }
  }

  synchronized boolean hasGroup(int group) throws SQLException {
    try (PreparedStatement query =
            prepareStatement("SELECT 1 FROM positions WHERE group_id = ?", group);
        ResultSet rows = query.executeQuery()) {
      return rows.next();
    }
  }

  synchronized boolean hasReached(Position position) throws SQLException {
    int group = position.getGroup();
    return hasGroup(group) && !position.isAfter(loadPosition(group).position());
  }

  /** Returns the consumer whose instances run the commands, unless this database decides alone. */
  synchronized OptionalInt getSharedConsumer() {
    return sharedConsumer;
  }

  synchronized SavedPosition loadPosition(int group) throws SQLException {
    try (PreparedStatement query =
            prepareStatement(
                "SELECT position, replay_end, replay_end_epoch, skips_commands FROM positions WHERE group_id = ?",
                group);
        ResultSet rows = query.executeQuery()) {
      if (!rows.next()) {
        throw new SQLException("the database has no position for group=" + group);
      }
      return new SavedPosition(
          Position.parseText(rows.getString(1)),
          new Position(group, rows.getLong(2), rows.getLong(3), ""),
          rows.getBoolean(4));
    }
  }

  /** Waits for a saved position after {@code previous}, and returns it. */
  synchronized Position awaitPositionAfter(Position previous)
      throws SQLException, InterruptedException {
    while (!loadPosition(previous.getGroup()).position().isAfter(previous)) {
      wait();
    }
    return loadPosition(previous.getGroup()).position();
  }

  /** Waits until the saved position of its group has reached {@code position}. */
  synchronized void awaitPosition(Position position) throws SQLException, InterruptedException {
    while (!hasReached(position)) {
      wait();
    }
  }

  /** Marks the group's pending commands, and those through {@code head}, as {@code UNKNOWN}. */
  synchronized void skipCommandsThrough(Position head) throws SQLException {
    runTransaction(
        () -> {
          executeUpdate(
              "UPDATE effects SET command_state = 'UNKNOWN' WHERE command_state = 'PENDING' AND group_id = ?",
              head.getGroup());
          executeUpdate(
              "UPDATE positions SET replay_end = ?, replay_end_epoch = ?, skips_commands = 1 WHERE group_id = ?",
              head.getSequence(),
              head.getEpoch(),
              head.getGroup());
        });
  }

  /** Saves the effects and the position after them, or nothing. */
  synchronized void saveDelivery(Delivery delivery) throws SQLException {
    Position position = delivery.position();
    runTransaction(
        () -> {
          SavedPosition saved = loadPosition(position.getGroup());
          for (DeliveredBlock block : delivery.blocks()) {
            for (DeliveredBranch branch : block.listBranches()) {
              for (DeliveredEffect effect : branch.effects()) {
                insertEffect(
                    position.getGroup(),
                    branch,
                    effect,
                    saved.skipsCommandsAt(block.getPosition()));
              }
            }
          }
          executeUpdate(
              "UPDATE positions SET position = ? WHERE group_id = ?",
              position.toString(),
              position.getGroup());
        });
    notifyAll();
  }

  /**
   * Waits for a group's oldest pending command, and durably marks it {@code UNKNOWN}. If the
   * process ends before {@link #finishCommand}, the command ran once or never, and it is not taken
   * again.
   */
  synchronized Command takeCommand(int group) throws SQLException, InterruptedException {
    while (true) {
      List<Command> taken = new ArrayList<>();
      runTransaction(
          () -> {
            try (PreparedStatement update =
                    prepareStatement(
                        """
                        UPDATE effects SET command_state = 'UNKNOWN'
                        WHERE id = (
                          SELECT min(id) FROM effects WHERE command_state = 'PENDING' AND group_id = ?)
                        AND resource NOT IN (SELECT resource FROM temp.running_commands)
                        AND NOT EXISTS (
                          SELECT 1 FROM effects AS earlier WHERE earlier.command_state = 'PENDING'
                          AND earlier.id < effects.id AND earlier.resource = effects.resource)
                        RETURNING id, resource, text
                        """,
                        group);
                ResultSet rows = update.executeQuery()) {
              while (rows.next()) {
                taken.add(new Command(rows.getLong(1), rows.getString(2), rows.getString(3)));
              }
            }
          });
      if (!taken.isEmpty()) {
        executeUpdate("INSERT INTO temp.running_commands VALUES (?)", taken.get(0).resource());
        return taken.get(0);
      }
      wait();
    }
  }

  /** Returns a command that {@link #takeCommand} has marked, and that has not started. */
  synchronized void returnCommand(Command command) throws SQLException {
    executeUpdate("UPDATE effects SET command_state = 'PENDING' WHERE id = ?", command.id());
    releaseResource(command);
  }

  synchronized void finishCommand(Command command) throws SQLException {
    executeUpdate("UPDATE effects SET command_state = 'EXECUTED' WHERE id = ?", command.id());
    releaseResource(command);
  }

  /** After a zone move, the resource's next command is in another group, whose thread waits. */
  private void releaseResource(Command command) throws SQLException {
    executeUpdate("DELETE FROM temp.running_commands WHERE resource = ?", command.resource());
    notifyAll();
  }

  @Override
  public synchronized void close() throws SQLException {
    connection.close();
  }

  private OptionalInt loadSharedConsumer() throws SQLException {
    try (ResultSet tables =
            connection.getMetaData().getTables(null, null, "shared_consumer", null);
        Statement statement = connection.createStatement()) {
      return tables.next()
          ? OptionalInt.of(statement.executeQuery("SELECT consumer FROM shared_consumer").getInt(1))
          : OptionalInt.empty();
    }
  }

  private void upgradeSchema() throws SQLException {
    runTransaction(
        () -> {
          try (Statement statement = connection.createStatement()) {
            if (statement.executeQuery("PRAGMA user_version").getInt(1) == 0) {
              statement.executeUpdate(UPGRADE);
            }
          }
        });
  }

  private void insertEffect(
      int group, DeliveredBranch branch, DeliveredEffect delivered, boolean skipsCommand)
      throws SQLException {
    Effect effect = delivered.effect();
    String commandState =
        sharedConsumer.isPresent() ? "SHARED" : skipsCommand ? "UNKNOWN" : "PENDING";
    Map<String, Object> columns = new TreeMap<>(getColumns(effect, commandState));
    columns.put("group_id", group);
    columns.put("resource", effect.resource());
    columns.put("version", delivered.version());
    columns.put("effect_index", delivered.index());
    columns.put("branch_id", branch.branchId().toString());
    columns.put("commit_timestamp", branch.commitTimestamp());
    executeUpdate(
        "INSERT INTO effects (%s) VALUES (?%s)"
            .formatted(String.join(", ", columns.keySet()), ", ?".repeat(columns.size() - 1)),
        columns.values().toArray());
  }

  private static Map<String, Object> getColumns(Effect effect, String commandState) {
    if (effect instanceof Effect.AcquireLease lease) {
      return Map.of(
          "op",
          "acquire_lease",
          "text",
          lease.holder(),
          "lease_start",
          lease.start(),
          "lease_end",
          lease.end());
    } else if (effect instanceof Effect.ReleaseLease lease) {
      return Map.of("op", "release_lease", "text", lease.holder(), "lease_start", lease.start());
    } else if (effect instanceof Effect.PostLedgerLine line) {
      return Map.of("op", "post_ledger_line", "text", line.memo(), "amount", line.amount());
    } else if (effect instanceof Effect.WindowEffect window) {
      String operation = EffectJson.getOperationName(window);
      return Map.of(
          "op", operation, "text", "", "lease_start", window.start(), "lease_end", window.end());
    }
    String text = ((Effect.ExternalCommand) effect).command();
    return Map.of("op", "external_command", "text", text, "command_state", commandState);
  }

  private void runTransaction(Transaction transaction) throws SQLException {
    executeUpdate("BEGIN IMMEDIATE");
    try {
      transaction.execute();
      executeUpdate("COMMIT");
    } catch (SQLException | RuntimeException failure) {
      try {
        executeUpdate("ROLLBACK");
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
      throw failure;
    }
  }

  private void executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      statement.executeUpdate();
    }
  }

  private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}
