/*
 * An LD_PRELOAD library that records how to undo each write to a file under UNDO_LOG_DATA_DIRECTORY.
 * For each inode, UNDO_LOG_DIRECTORY gets a hard link, INODE.file, and a log, INODE.undo.
 * power_scenario.py reads the logs. Creations, renames, truncations and deletions are not recorded.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define SYNC_RECORD (-1)
#define CURRENT_OFFSET (-1)

/*
 * A write's record is followed by the `length` bytes that it overwrites at `offset`. If `offset` is
 * SYNC_RECORD, the writes in the first `size` bytes of the log are durable.
 */
struct undo_record {
  int64_t offset;
  int64_t size;
  int64_t length;
};

static void require_success(bool has_succeeded, const char *operation) {
  if (!has_succeeded) {
    perror(operation);
    abort();
  }
}

static int open_inode_file(const struct stat *status, const char *suffix, int flags) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%lu.%s", getenv("UNDO_LOG_DIRECTORY"), status->st_ino, suffix);
  int descriptor = open(path, flags | O_CLOEXEC, 0600);
  require_success(descriptor >= 0, path);
  return descriptor;
}

/* Returns the log of the file, or -1 if it has none. The hard link prevents reuse of the inode. */
static int open_log(int descriptor, struct stat *status) {
  if (fstat(descriptor, status) != 0 || !S_ISREG(status->st_mode)) return -1;
  const char *data_directory = getenv("UNDO_LOG_DATA_DIRECTORY");
  char descriptor_path[32], path[PATH_MAX] = "";
  snprintf(descriptor_path, sizeof descriptor_path, "/proc/self/fd/%d", descriptor);
  require_success(readlink(descriptor_path, path, sizeof path - 1) > 0, descriptor_path);
  if (strncmp(path, data_directory, strlen(data_directory)) != 0) return -1;
  snprintf(path, sizeof path, "%s/%lu.file", getenv("UNDO_LOG_DIRECTORY"), status->st_ino);
  if (linkat(AT_FDCWD, descriptor_path, AT_FDCWD, path, AT_SYMLINK_FOLLOW) != 0) {
    if (errno == ENOENT) return -1; /* The file has been deleted. */
    require_success(errno == EEXIST, path);
  }
  return open_inode_file(status, "undo", O_WRONLY | O_CREAT | O_APPEND);
}

static void append_record(int log, struct undo_record record, void *bytes) {
  struct iovec parts[] = {{&record, sizeof record}, {bytes, record.length}};
  require_success(syscall(SYS_writev, log, parts, 2) == (long)sizeof record + record.length, "writev");
  close(log);
}

static void record_write(int descriptor, off_t offset, size_t length) {
  struct stat status;
  int log = open_log(descriptor, &status);
  if (log < 0) return;
  int flags = fcntl(descriptor, F_GETFL);
  if (flags & O_DSYNC) {
    append_record(log, (struct undo_record){SYNC_RECORD, lseek(log, 0, SEEK_END), 0}, NULL);
    return;
  }
  if (flags & O_APPEND) offset = status.st_size;
  if (offset == CURRENT_OFFSET) offset = lseek(descriptor, 0, SEEK_CUR);
  int file = open_inode_file(&status, "file", O_RDONLY);
  void *old_bytes = malloc(length);
  ssize_t old_length = pread(file, old_bytes, length, offset);
  require_success(old_length >= 0, "pread");
  append_record(log, (struct undo_record){offset, status.st_size, old_length}, old_bytes);
  free(old_bytes);
  close(file);
}

/* A sync covers only the writes that precede its start. */
static int sync_file(long call_number, int descriptor) {
  struct stat status;
  int log = open_log(descriptor, &status);
  if (log < 0) return syscall(call_number, descriptor);
  off_t log_size = lseek(log, 0, SEEK_END);
  require_success(syscall(call_number, descriptor) == 0, "sync");
  append_record(log, (struct undo_record){SYNC_RECORD, log_size, 0}, NULL);
  return 0;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

ssize_t write(int descriptor, const void *bytes, size_t length) {
  record_write(descriptor, CURRENT_OFFSET, length);
  return syscall(SYS_write, descriptor, bytes, length);
}

ssize_t writev(int descriptor, const struct iovec *parts, int part_count) {
  size_t length = 0;
  for (int index = 0; index < part_count; index++) length += parts[index].iov_len;
  record_write(descriptor, CURRENT_OFFSET, length);
  return syscall(SYS_writev, descriptor, parts, part_count);
}

ssize_t pwrite(int descriptor, const void *bytes, size_t length, off_t offset) {
  record_write(descriptor, offset, length);
  return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
  return pwrite(descriptor, bytes, length, offset);
}
