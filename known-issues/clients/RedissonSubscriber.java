import org.redisson.Redisson;
import org.redisson.api.redisnode.RedisNodes;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.Config;

/** Subscribes to 24 sharded topics with the documented settings, and prints each message. */
public class RedissonSubscriber {
  public static void main(String[] ports) throws InterruptedException {
    Config config = new Config();
    var cluster = config.useClusterServers().setTimeout(5000);
    for (String port : ports) {
      cluster.addNodeAddress("redis://127.0.0.1:" + port);
    }
    var client = Redisson.create(config);
    for (int index = 0; index < 24; index++) {
      client
          .getShardedTopic("guild:" + index, StringCodec.INSTANCE)
          .addListener(String.class, (channel, message) -> System.out.println(channel + " " + message));
    }
    while (true) {
      System.out.println("primaries " + client.getRedisNodes(RedisNodes.CLUSTER).getMasters().size());
      Thread.sleep(200);
    }
  }
}
