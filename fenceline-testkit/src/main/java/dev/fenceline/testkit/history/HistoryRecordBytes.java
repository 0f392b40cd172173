package dev.fenceline.testkit.history;

/** One unparsed record of a history, and its number in the file, from 1. */
@SuppressWarnings("ArrayRecordComponent")
public record HistoryRecordBytes(byte[] content, long number) {}
