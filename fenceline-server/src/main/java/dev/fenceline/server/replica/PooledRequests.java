package dev.fenceline.server.replica;

import dev.fenceline.consensus.Application;
import dev.fenceline.consensus.RequestSource;
import dev.fenceline.protocol.config.Setting;

/** Fills the leader's blocks from the request pool. */
record PooledRequests(ReplicaServices services) implements RequestSource {
  @Override
  public boolean hasPendingRequests() {
    return services.pool.hasDueBatches() || services.restoreStatus.needsBlock();
  }

  @Override
  public boolean hasUrgentRequests() {
    return services.pool.hasUrgentBatch();
  }

  @Override
  public long getFlushWaitNanos() {
    return services.pool.getFlushWaitNanos(services.environment.scheduler().getMonotonicNanos());
  }

  @Override
  public Application.Content createContent(long blockEpoch) {
    services.synchronizeEpoch();
    services.configService.synchronizeConfig();
    long nowNanos = services.environment.scheduler().getMonotonicNanos();
    BlockContent content =
        services.pool.takeContent(
            services.configService.getBlockConfig(),
            services.restoreStatus.getRestartEpoch(),
            nowNanos);
    long intervalUs =
        services.environment.config().getSetting(Setting.MAX_BLOCK_INTERVAL_US)
            * services.consensus.getBlockIntervalMultiple();
    services.pool.recordBlock(intervalUs * 1_000, nowNanos);
    services.submitService.endLinger();

    return content;
  }

  @Override
  public Application.Content createEmptyContent() {
    services.synchronizeEpoch();
    services.configService.synchronizeConfig();
    return RequestPool.createEmptyContent(
        services.configService.getBlockConfig(), services.restoreStatus.getRestartEpoch());
  }
}
