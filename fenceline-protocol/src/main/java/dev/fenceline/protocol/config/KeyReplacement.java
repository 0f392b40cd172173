package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.ReceiptPin;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of one replica's key.
 *
 * @param startEpoch the first epoch in which {@code retiredKey} no longer signs
 * @param pin the group's last receipt before that epoch, or null until the operator has signed it
 */
public record KeyReplacement(
    Principal replica, ByteString retiredKey, long startEpoch, @Nullable ReceiptPin pin) {}
