package dev.fenceline.examples;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.effect.Effect;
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
import java.util.TreeMap;

/** Keeps effects, the state of commands and the positions in one SQLite database. Thread-safe. */
final class EffectStore implements AutoCloseable {
  /** {@code replayEnd} is the group's head at the time of init, or 0 once the position is there. */
  record SavedPosition(Position position, long replayEnd) {}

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

  private final Connection connection;

  private EffectStore(Path file) throws SQLException {
    // The default rollback journal, because WAL mode discards commits after a damaged frame.
    connection =
        DriverManager.getConnection(
            "jdbc:sqlite:" + file.toUri() + "?mode=rw&synchronous=EXTRA&busy_timeout=30000");
  }

  /** Creates a database that starts at the first block of each group in {@code heads}. */
  static void createDatabase(Path file, List<Position> heads, boolean skipsCommands)
      throws IOException, SQLException {
    try (EffectStore store = new EffectStore(Files.createFile(file));
        Statement statement = store.connection.createStatement()) {
      store.runTransaction(
          () -> {
            statement.executeUpdate(SCHEMA);
            for (Position head : heads) {
              store.executeUpdate(
                  "INSERT INTO positions VALUES (?, ?, ?, ?)",
                  head.getGroup(),
                  Position.createStart(head.getGroup()).toString(),
                  head.getSequence(),
                  skipsCommands);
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
    try (Statement statement = store.connection.createStatement();
        ResultSet rows = statement.executeQuery("PRAGMA integrity_check(1)")) {
      if (!rows.getString(1).equals("ok")) {
        throw new SQLException(file + " is damaged: " + rows.getString(1));
      }
    } catch (SQLException exception) {
      store.close();
      throw exception;
    }
    return store;
  }

  synchronized SavedPosition loadPosition(int group) throws SQLException {
    try (PreparedStatement query =
            prepareStatement(
                "SELECT position, replay_end FROM positions WHERE group_id = ?", group);
        ResultSet rows = query.executeQuery()) {
      if (!rows.next()) {
        throw new SQLException("the database has no position for group=" + group);
      }
      return new SavedPosition(Position.parseText(rows.getString(1)), rows.getLong(2));
    }
  }

  /** Saves the effects and the position after them, or nothing. */
  synchronized void saveDelivery(Delivery delivery) throws SQLException {
    Position position = delivery.position();
    runTransaction(
        () -> {
          long skippedSequence = loadSkippedSequence(position.getGroup());
          for (DeliveredBlock block : delivery.blocks()) {
            for (DeliveredBranch branch : block.listBranches()) {
              for (DeliveredEffect effect : branch.effects()) {
                insertEffect(branch, effect, block.getSequence() <= skippedSequence);
              }
            }
          }
          executeUpdate(
              "UPDATE positions SET position = ?, replay_end = iif(replay_end > ?, replay_end, 0) WHERE group_id = ?",
              position.toString(),
              position.getSequence(),
              position.getGroup());
        });
    notifyAll();
  }

  /**
   * Waits for the oldest pending command, and durably marks it {@code UNKNOWN}. If the process ends
   * before {@link #finishCommand}, the command ran once or never, and it is not taken again.
   */
  synchronized Command takeCommand() throws SQLException, InterruptedException {
    while (true) {
      List<Command> taken = new ArrayList<>();
      runTransaction(
          () -> {
            try (Statement statement = connection.createStatement();
                ResultSet rows =
                    statement.executeQuery(
                        """
                        UPDATE effects SET command_state = 'UNKNOWN'
                        WHERE id = (SELECT min(id) FROM effects WHERE command_state = 'PENDING')
                        RETURNING id, resource, text
                        """)) {
              while (rows.next()) {
                taken.add(new Command(rows.getLong(1), rows.getString(2), rows.getString(3)));
              }
            }
          });
      if (!taken.isEmpty()) {
        return taken.get(0);
      }
      wait();
    }
  }

  synchronized void finishCommand(Command command) throws SQLException {
    executeUpdate("UPDATE effects SET command_state = 'EXECUTED' WHERE id = ?", command.id());
  }

  @Override
  public synchronized void close() throws SQLException {
    connection.close();
  }

  private long loadSkippedSequence(int group) throws SQLException {
    try (PreparedStatement query =
            prepareStatement(
                "SELECT iif(skips_commands, replay_end, 0) FROM positions WHERE group_id = ?",
                group);
        ResultSet rows = query.executeQuery()) {
      return rows.getLong(1);
    }
  }

  private void insertEffect(DeliveredBranch branch, DeliveredEffect delivered, boolean skipsCommand)
      throws SQLException {
    Effect effect = delivered.effect();
    Map<String, Object> columns = new TreeMap<>(getColumns(effect, skipsCommand));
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

  private static Map<String, Object> getColumns(Effect effect, boolean skipsCommand) {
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
    }
    String state = skipsCommand ? "UNKNOWN" : "PENDING";
    String text = ((Effect.ExternalCommand) effect).command();
    return Map.of("op", "external_command", "text", text, "command_state", state);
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
