import static io.trino.testing.TestingSession.testSessionBuilder;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.spi.security.Identity;
import io.trino.testing.MaterializedRow;
import io.trino.testing.StandaloneQueryRunner;
import java.io.BufferedReader;
import java.io.FileReader;
import java.util.HashMap;
import java.util.Map;

/** Trino in one process, for test_trino.py. Each argument is a catalog property, as KEY=VALUE. */
public class Trino {
    public static void main(String[] arguments) throws Exception {
        var out = System.out;
        var json = new ObjectMapper();
        var properties = new HashMap<String, String>();
        for (var argument : arguments) {
            properties.put(argument.split("=", 2)[0], argument.split("=", 2)[1]);
        }
        var trino = new StandaloneQueryRunner(testSessionBuilder().setCatalog("lake").setSchema("default").build());
        trino.installPlugin(new IcebergPlugin());
        trino.createCatalog("lake", "iceberg", properties);

        var requests = new BufferedReader(new FileReader("requests"));
        for (String line; (line = requests.readLine()) != null; ) {
            Map<String, Object> reply;
            try {
                // A verb, a statement, and perhaps its user.
                var request = json.readValue(line, String[].class);
                if (request[0].equals("port")) {
                    reply = Map.of("result", trino.getCoordinator().getBaseUrl().getPort());
                } else {
                    var session = testSessionBuilder(trino.getDefaultSession());
                    if (request.length > 2) {
                        var user = Identity.ofUser(request[2]);
                        session.setIdentity(user).setOriginalIdentity(user);
                    }
                    var rows = trino.execute(session.build(), request[1]).getMaterializedRows();
                    reply = Map.of("result", rows.stream().map(MaterializedRow::getFields).toList());
                }
            } catch (RuntimeException error) {
                reply = Map.of("error", Throwables.getCausalChain(error).toString());
            }
            out.println("reply " + json.writeValueAsString(reply));
        }
    }
}
