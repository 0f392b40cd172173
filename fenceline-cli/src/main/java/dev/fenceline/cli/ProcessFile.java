package dev.fenceline.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.server.process.ReplicaHost;
import dev.fenceline.server.process.ReplicaHost.StopRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The pid file of a member's process. The process holds a lock on it while it runs the member, so a
 * pid that is read from a locked file has not been recycled. A second line, {@code stopped}, tells
 * deploy/run-replicas that a replica has left a shared process on request.
 */
public final class ProcessFile {
  private static final String SUFFIX = ".pid";

  // One-byte regions: they exclude a second process, mark the pid as valid, and mark a bound port.
  private static final long OWNERSHIP_POSITION = 0;
  private static final long VALIDITY_POSITION = 1;
  private static final long LISTENING_POSITION = 2;

  // Another process locks one of these to stop a replica. That needs no space on a full disk.
  private static final long GRACEFUL_STOP_POSITION = 3;
  private static final long FORCED_STOP_POSITION = 4;

  /** A gateway locks it if it serves HTTPS. */
  private static final long TLS_POSITION = 5;

  /** Closing any channel to a file releases this process's locks on it, so these stay open. */
  private static final Map<Path, FileChannel> OWNED_FILES = new HashMap<>();

  private static final Set<Path> LISTENING_FILES = new HashSet<>();
  private static final Set<Path> TLS_FILES = new HashSet<>();

  private ProcessFile() {}

  /** Registers this process as the one that runs {@code principal}. Fails if another does. */
  public static synchronized void acquire(ClusterDirectory directory, Principal principal)
      throws IOException {
    directory.getConfig().getMember(principal);
    Path file = getPath(directory, principal);
    if (OWNED_FILES.containsKey(file)) {
      return;
    }
    FileChannel channel = lockOwnership(directory, principal);
    OWNED_FILES.put(file, channel);
    channel.truncate(0);
    appendLine(file, Long.toString(ProcessHandle.current().pid()));
    channel.lock(VALIDITY_POSITION, 1, false);
  }

  /** Returns the registry through which this process acquires and releases replicas. */
  public static ReplicaHost.Registry createRegistry(ClusterDirectory directory) {
    return new ReplicaHost.Registry() {
      @Override
      public void acquire(Principal replica) throws IOException {
        ProcessFile.acquire(directory, replica);
      }

      @Override
      public StopRequest readStopRequest(Principal replica) throws IOException {
        return ProcessFile.readStopRequest(getPath(directory, replica));
      }

      @Override
      public void recordStop(Principal replica) throws IOException {
        appendLine(getPath(directory, replica), "stopped");
      }

      @Override
      public void release(Principal replica) throws IOException {
        releaseFile(getPath(directory, replica));
      }
    };
  }

  /** Asks the process of {@code replica} to stop only that one. Returns false on timeout. */
  public static synchronized boolean stopReplica(
      ClusterDirectory directory, Principal replica, boolean isForced, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (FileChannel channel = FileChannel.open(getPath(directory, replica), READ)) {
      channel.lock(isForced ? FORCED_STOP_POSITION : GRACEFUL_STOP_POSITION, 1, true);
      while (isLocked(channel, VALIDITY_POSITION, true)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          return false;
        }
        Thread.sleep(10);
      }
      return true;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns whether a process acquired {@code replica} after {@code time}, and has released it. */
  public static synchronized boolean isReleasedSince(
      ClusterDirectory directory, Principal replica, Instant time) {
    Path file = getPath(directory, replica);
    if (file.toFile().lastModified() < time.toEpochMilli() || file.toFile().length() == 0) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return !isLocked(channel, OWNERSHIP_POSITION, true);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static synchronized StopRequest readStopRequest(Path file) throws IOException {
    FileChannel channel = Objects.requireNonNull(OWNED_FILES.get(file));
    if (isLocked(channel, FORCED_STOP_POSITION, false)) {
      return StopRequest.FORCED;
    }
    return isLocked(channel, GRACEFUL_STOP_POSITION, false)
        ? StopRequest.GRACEFUL
        : StopRequest.NONE;
  }

  private static synchronized void appendLine(Path file, String line) throws IOException {
    Objects.requireNonNull(OWNED_FILES.get(file))
        .write(StandardCharsets.US_ASCII.encode(line + "\n"));
  }

  private static synchronized void releaseFile(Path file) throws IOException {
    FileChannel channel = OWNED_FILES.remove(file);
    if (channel != null) {
      channel.close();
    }
  }

  /** Returns whether a lock of another process keeps this one from locking {@code position}. */
  private static boolean isLocked(FileChannel channel, long position, boolean isShared)
      throws IOException {
    try (FileLock lock = channel.tryLock(position, 1, isShared)) {
      return lock == null;
    }
  }

  /** Keeps {@code principal} from starting until the result is closed. Fails if it is running. */
  public static FileChannel lockOwnership(ClusterDirectory directory, Principal principal)
      throws IOException {
    Path file = getPath(directory, principal);
    Files.createDirectories(directory.getDataRoot());
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    if (channel.tryLock(OWNERSHIP_POSITION, 1, false) == null) {
      channel.close();
      throw new IOException(
          findProcess(directory, principal)
              .map(process -> principal + " is already running with pid " + process.pid())
              .orElse("another process is starting " + principal + ", or is changing its data"));
    }
    return channel;
  }

  /** Records that this process, which has acquired the file, has bound the member's ports. */
  public static synchronized void markListening(ClusterDirectory directory, Principal principal)
      throws IOException {
    Path file = getPath(directory, principal);
    Objects.requireNonNull(OWNED_FILES.get(file)).lock(LISTENING_POSITION, 1, false);
    LISTENING_FILES.add(file);
  }

  /** Returns whether a process runs {@code principal}, and has bound its ports. */
  public static synchronized boolean isListening(ClusterDirectory directory, Principal principal) {
    Path file = getPath(directory, principal);
    if (OWNED_FILES.containsKey(file)) {
      return LISTENING_FILES.contains(file);
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return isLocked(channel, LISTENING_POSITION, true);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Records that this process, which has acquired the file, serves HTTPS for {@code gateway}. */
  public static synchronized void markTls(ClusterDirectory directory, Principal gateway)
      throws IOException {
    Path file = getPath(directory, gateway);
    Objects.requireNonNull(OWNED_FILES.get(file)).lock(TLS_POSITION, 1, false);
    TLS_FILES.add(file);
  }

  /** Returns whether a process runs {@code gateway}, and serves HTTPS. */
  public static synchronized boolean usesTls(ClusterDirectory directory, Principal gateway) {
    Path file = getPath(directory, gateway);
    if (OWNED_FILES.containsKey(file)) {
      return TLS_FILES.contains(file);
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return isLocked(channel, TLS_POSITION, true);
    } catch (NoSuchFileException exception) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the process that runs {@code principal}, if there is one. */
  public static synchronized Optional<ProcessHandle> findProcess(
      ClusterDirectory directory, Principal principal) {
    Path file = getPath(directory, principal);
    if (OWNED_FILES.containsKey(file)) {
      return Optional.of(ProcessHandle.current());
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      if (!isLocked(channel, VALIDITY_POSITION, true)) {
        return Optional.empty();
      }
      return Files.readString(file)
          .lines()
          .findFirst()
          .map(Long::parseLong)
          .flatMap(ProcessHandle::of);
    } catch (NoSuchFileException exception) {
      return Optional.empty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Lists the principals that have a pid file, including those that are no longer members. */
  public static List<Principal> listPrincipals(ClusterDirectory directory) {
    try (Stream<Path> files = Files.list(directory.getDataRoot())) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(SUFFIX))
          .flatMap(name -> Stream.ofNullable(Principal.parseName(name.replace(SUFFIX, ""))))
          .toList();
    } catch (NoSuchFileException exception) {
      return List.of();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Path getPath(ClusterDirectory directory, Principal principal) {
    return directory.getDataRoot().resolve(principal + SUFFIX);
  }
}
