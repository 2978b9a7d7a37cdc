import java.io.BufferedReader;
import java.io.FileReader;
import java.util.Map;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka broker by `broker.properties`, at the address given. It puts each request in the topic `scans`. */
public class Broker {
    public static void main(String[] arguments) throws Exception {
        var format = "format --standalone -c broker.properties -t AAAAAAAAAAAAAAAAAAAAAg";
        StorageTool.execute(format.split(" "), System.err);
        new Thread(() -> kafka.Kafka.main(new String[] {"broker.properties"})).start();

        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "max.block.ms", 600_000);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var requests = new BufferedReader(new FileReader("requests"));
        for (String line; (line = requests.readLine()) != null; ) {
            var row = line.substring(1, line.length() - 1);
            producer.send(new ProducerRecord<>("scans", row, row)).get();
            System.out.println("reply {\"result\": null}");
        }
    }
}
