package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.data.redis.connection.RedisConnectionFactory;
import org.springframework.data.redis.support.atomic.RedisAtomicLong;
import org.springframework.integration.redis.util.RedisLockRegistry;
import org.springframework.integration.redis.util.RedisLockRegistry.RedisLockType;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.data.redis.RedisSessionRepository;

/** An auto-configured Spring Boot web application with a cache, sessions and locks. */
@EnableAutoConfiguration
@EnableCaching
final class SpringIdioms {
  private SpringIdioms() {}

  static void checkIdioms(String address) {
    try (var context =
        SpringApplication.run(
            SpringIdioms.class,
            "--spring.main.banner-mode=off",
            "--server.address=127.0.0.1",
            "--server.port=0",
            "--server.tomcat.basedir=target/tomcat",
            "--spring.cache.type=redis",
            "--spring.data.redis.cluster.nodes=" + address)) {
      Cache cache = context.getBean(CacheManager.class).getCache("players");
      checkCache(cache, cache::clear);
      checkCache(cache, cache::invalidate);
      checkSessions(context.getBean(RedisSessionRepository.class));
      for (RedisLockType lockType : RedisLockType.values()) {
        checkLock(context.getBean(RedisConnectionFactory.class), lockType);
      }
    }
  }

  /** Spring's {@code put} and {@code clear} are asynchronous. */
  private static void checkCache(Cache cache, Runnable removeAllEntries) {
    List<Integer> keys = IntStream.range(0, 20).boxed().toList();
    keys.forEach(key -> cache.put(key, key));
    awaitCondition()
        .untilAsserted(
            () -> assertThat(keys).map(key -> cache.get(key, Integer.class)).isEqualTo(keys));
    removeAllEntries.run();
    awaitCondition().untilAsserted(() -> assertThat(keys).allMatch(key -> cache.get(key) == null));
  }

  private static <S extends Session> void checkSessions(SessionRepository<S> repository) {
    S session = repository.createSession();
    session.setAttribute("player", "Ada");
    repository.save(session);

    // A login changes the identifier, which renames the key across slots.
    String anonymousId = session.getId();
    String authenticatedId = session.changeSessionId();
    repository.save(session);
    assertThat(repository.findById(anonymousId)).isNull();
    assertThat(repository.findById(authenticatedId).<String>getAttribute("player"))
        .isEqualTo("Ada");

    repository.deleteById(authenticatedId);
    assertThat(repository.findById(authenticatedId)).isNull();
  }

  private static void checkLock(RedisConnectionFactory connections, RedisLockType lockType) {
    var registries =
        List.of(
            new RedisLockRegistry(connections, "spring"),
            new RedisLockRegistry(connections, "spring"));
    registries.forEach(registry -> registry.setRedisLockType(lockType));
    var counter = new RedisAtomicLong("spring:counter", connections, 0);
    try {
      LockCheck.checkMutualExclusion(
          registries.stream().map(registry -> registry.obtain("lock")).toList(),
          counter::get,
          counter::set);
    } finally {
      registries.forEach(RedisLockRegistry::destroy);
    }
  }
}
