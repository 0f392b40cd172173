package dev.fenceline.client.delivery;

/** Processes one subscription's deliveries, one at a time and in order. */
@FunctionalInterface
public interface DeliveryHandler {
  /**
   * May block: the subscription then stops reading. If it throws, the subscription ends with {@link
   * DeliveryException.Code#HANDLER_FAILED}, at the position before {@code delivery}.
   */
  void handleDelivery(Delivery delivery) throws Exception;
}
