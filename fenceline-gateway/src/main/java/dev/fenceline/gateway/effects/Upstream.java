package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveryHandler;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import java.util.concurrent.CompletableFuture;

/** The source of verified blocks. Call it on the streams' thread; its futures complete on any. */
interface Upstream {
  /**
   * A group can have several subscriptions, and each handler may block without delaying another.
   */
  CompletableFuture<Subscription> subscribe(Position start, DeliveryHandler handler);

  /** See {@link EffectConsumer#readHead}. */
  CompletableFuture<Position> readHead(int group);
}
