package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.redisson.Redisson;
import org.redisson.api.RAtomicLong;
import org.redisson.api.RBucket;
import org.redisson.api.RMap;
import org.redisson.api.RMapCache;
import org.redisson.api.RRateLimiter;
import org.redisson.api.RateType;
import org.redisson.api.RedissonClient;
import org.redisson.api.map.event.EntryCreatedListener;
import org.redisson.config.Config;

/** Redisson's objects, nearly all of which are built on scripts. */
record RedissonIdioms(RedissonClient client, RedissonClient otherClient) implements AutoCloseable {
  static void checkIdioms(String address) {
    Config config = new Config();
    config.useClusterServers().addNodeAddress("redis://" + address);
    try (var idioms = new RedissonIdioms(Redisson.create(config), Redisson.create(config))) {
      idioms.checkBucket();
      checkMap(idioms.client.getMap("redisson:map"));
      checkMap(idioms.client.getMapCache("redisson:cache"));
      idioms.checkMapCacheEvent();
      idioms.checkRateLimiter();
      idioms.checkLock(redisson -> redisson.getLock("redisson:lock"));
      idioms.checkLock(redisson -> redisson.getFairLock("redisson:fair-lock"));
      idioms.checkLock(redisson -> redisson.getReadWriteLock("redisson:write-lock").writeLock());
    }
  }

  @Override
  public void close() {
    client.shutdown();
    otherClient.shutdown();
  }

  private void checkBucket() {
    RBucket<String> bucket = client.getBucket("redisson:bucket");
    bucket.set("old");
    assertThat(bucket.compareAndSet("other", "new")).isFalse();
    assertThat(bucket.compareAndSet("old", "new")).isTrue();
    assertThat(bucket.expire(Duration.ofHours(1))).isTrue();
    assertThat(bucket.remainTimeToLive()).isPositive();
  }

  private static void checkMap(RMap<String, String> map) {
    assertThat(map.put("name", "Ada")).isNull();
    assertThat(map.put("name", "Grace")).isEqualTo("Ada");
    assertThat(map.putIfAbsent("name", "Edsger")).isEqualTo("Grace");
    assertThat(map.containsValue("Grace")).isTrue();
    assertThat(map.readAllMap()).isEqualTo(Map.of("name", "Grace"));
    assertThat(map.remove("name")).isEqualTo("Grace");
    assertThat(map.get("name")).isNull();
  }

  /** The script of {@code put} publishes the event. */
  private void checkMapCacheEvent() {
    var createdValue = new CompletableFuture<String>();
    EntryCreatedListener<String, String> listener =
        event -> createdValue.complete(event.getValue());
    otherClient.getMapCache("redisson:events").addListener(listener);
    RMapCache<String, String> cache = client.getMapCache("redisson:events");
    cache.put("name", "Ada", 1, TimeUnit.HOURS);
    assertThat(cache.remainTimeToLive("name")).isPositive();
    assertThat(createdValue.join()).isEqualTo("Ada");
  }

  private void checkRateLimiter() {
    RRateLimiter limiter = client.getRateLimiter("redisson:limiter");
    assertThat(limiter.trySetRate(RateType.OVERALL, 3, Duration.ofHours(1))).isTrue();
    assertThat(IntStream.range(0, 5).filter(_ -> limiter.tryAcquire())).containsExactly(0, 1, 2);
    assertThat(limiter.availablePermits()).isZero();

    RRateLimiter refillingLimiter = client.getRateLimiter("redisson:refilling-limiter");
    refillingLimiter.trySetRate(RateType.OVERALL, 1, Duration.ofMillis(50));
    for (int count = 0; count < 3; count++) {
      assertThat(refillingLimiter.tryAcquire(TestDeployment.TIMEOUT)).isTrue();
    }
  }

  private void checkLock(Function<RedissonClient, Lock> lockFactory) {
    RAtomicLong counter = client.getAtomicLong("redisson:counter");
    counter.delete();
    LockCheck.checkMutualExclusion(
        List.of(lockFactory.apply(client), lockFactory.apply(otherClient)),
        counter::get,
        counter::set);
  }
}
