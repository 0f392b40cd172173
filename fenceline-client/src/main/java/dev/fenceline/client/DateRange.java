package dev.fenceline.client;

/** The decision dates from {@code first} to {@code last}, inclusive, in Unix seconds. */
public record DateRange(long first, long last) {}
