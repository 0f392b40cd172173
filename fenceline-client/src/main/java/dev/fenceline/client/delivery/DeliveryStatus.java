package dev.fenceline.client.delivery;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Whether a subscription follows its group.
 *
 * @param lag the time since the subscription was last known to be current, or since its start. It
 *     stays at about a second in an idle group, and grows while the group is unreachable.
 * @param stallCause why the subscription cannot do its job; empty while it works
 * @param awaitedGroup the other group, if the cause is a reservation that waits for one
 */
public record DeliveryStatus(Duration lag, Optional<String> stallCause, OptionalInt awaitedGroup) {}
