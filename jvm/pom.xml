<?xml version="1.0" encoding="UTF-8"?>
<!-- `make jvm` and `make test-jvm` run this, once Cargo has built the library in native/. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.ledgerline</groupId>
  <artifactId>ledgerline-parent</artifactId>
  <version>0.4.0</version>
  <packaging>pom</packaging>

  <modules>
    <module>java</module>
    <module>flink</module>
    <module>connect</module>
    <module>spark</module>
  </modules>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- Spark 4.1 brings this version of Arrow, which cannot be relocated. -->
    <arrow.version>18.3.0</arrow.version>
    <repository>${project.basedir}/../..</repository>
    <!-- The folder with libledgerline_jni.so. -->
    <native>${repository}/target/debug</native>
    <!-- Where the tests keep their lakes, brokers and databases. -->
    <scratch>${java.io.tmpdir}</scratch>
    <dist>${repository}/dist</dist>
    <dist.jar>${dist}/${project.artifactId}-${project.version}.jar</dist.jar>
    <dist.skip>true</dist.skip>
    <!-- The dependencies that the engine does not bring. -->
    <dist.holds>dev.ledgerline:ledgerline-java:jar,org.apache.arrow:*,com.google.flatbuffers:*,commons-codec:*,com.fasterxml.jackson.*:*</dist.holds>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>5.14.5</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.17</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-resources-plugin</artifactId>
          <version>3.3.1</version>
          <!-- Or else a newer debug library would stay in place of the optimised one. -->
          <configuration>
            <overwrite>true</overwrite>
          </configuration>
        </plugin>
        <plugin>
          <artifactId>maven-jar-plugin</artifactId>
          <version>3.4.2</version>
        </plugin>
        <plugin>
          <artifactId>maven-compiler-plugin</artifactId>
          <version>3.14.1</version>
          <configuration>
            <compilerArgs>
              <arg>-Xlint:all,-processing,-classfile,-path,-try</arg>
              <arg>-Werror</arg>
            </compilerArgs>
          </configuration>
        </plugin>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <version>3.5.4</version>
          <configuration>
            <argLine>-Djava.io.tmpdir=${scratch} --add-opens=java.base/java.nio=ALL-UNNAMED -Xmx2g -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m -XX:ActiveProcessorCount=4</argLine>
            <forkCount>3</forkCount>
            <systemPropertyVariables>
              <ledgerline.library>${native}/libledgerline_jni.so</ledgerline.library>
              <ledgerline.repository>${repository}</ledgerline.repository>
              <org.slf4j.simpleLogger.defaultLogLevel>off</org.slf4j.simpleLogger.defaultLogLevel>
              <junit.jupiter.execution.timeout.default>5m</junit.jupiter.execution.timeout.default>
            </systemPropertyVariables>
          </configuration>
        </plugin>
        <plugin>
          <artifactId>maven-checkstyle-plugin</artifactId>
          <version>3.6.0</version>
          <dependencies>
            <dependency>
              <groupId>com.puppycrawl.tools</groupId>
              <artifactId>checkstyle</artifactId>
              <version>12.3.1</version>
            </dependency>
          </dependencies>
          <configuration>
            <configLocation>google_checks.xml</configLocation>
            <propertyExpansion>org.checkstyle.google.severity=error</propertyExpansion>
            <violationSeverity>warning</violationSeverity>
          </configuration>
        </plugin>
        <plugin>
          <groupId>com.diffplug.spotless</groupId>
          <artifactId>spotless-maven-plugin</artifactId>
          <version>2.46.1</version>
          <configuration>
            <java>
              <googleJavaFormat>
                <version>1.28.0</version>
              </googleJavaFormat>
            </java>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>

  <profiles>
    <!-- Leaves in dist/ a jar for each module, with all that its engine does not bring. -->
    <profile>
      <id>dist</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <version>3.6.1</version>
            <executions>
              <execution>
                <goals>
                  <goal>shade</goal>
                </goals>
                <configuration>
                  <skip>${dist.skip}</skip>
                  <outputFile>${dist.jar}</outputFile>
                  <relocations>
                    <relocation>
                      <pattern>com.fasterxml.jackson</pattern>
                      <shadedPattern>dev.ledgerline.shaded.jackson</shadedPattern>
                    </relocation>
                    <relocation>
                      <pattern>com.google.flatbuffers</pattern>
                      <shadedPattern>dev.ledgerline.shaded.flatbuffers</shadedPattern>
                    </relocation>
                    <relocation>
                      <pattern>org.apache.commons.codec</pattern>
                      <shadedPattern>dev.ledgerline.shaded.codec</shadedPattern>
                    </relocation>
                  </relocations>
                  <transformers>
                    <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
                    <transformer implementation="org.apache.maven.plugins.shade.resource.ApacheNoticeResourceTransformer"/>
                    <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer">
                      <resource>META-INF/LICENSE</resource>
                    </transformer>
                  </transformers>
                  <filters>
                    <filter>
                      <artifact>*:*</artifact>
                      <excludes>
                        <exclude>**/module-info.class</exclude>
                        <exclude>META-INF/versions/**</exclude>
                        <exclude>META-INF/DEPENDENCIES</exclude>
                        <exclude>META-INF/MANIFEST.MF</exclude>
                      </excludes>
                    </filter>
                  </filters>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <!-- `verify` runs each page's example again, with that jar in place of all that it holds. -->
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <id>packaged</id>
                <phase>integration-test</phase>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <skip>${dist.skip}</skip>
                  <test>*Test#theExample*</test>
                  <reportNameSuffix>packaged</reportNameSuffix>
                  <classesDirectory>${dist.jar}</classesDirectory>
                  <classpathDependencyExcludes>${dist.holds}</classpathDependencyExcludes>
                  <systemPropertyVariables combine.self="override">
                    <ledgerline.repository>${repository}</ledgerline.repository>
                    <org.slf4j.simpleLogger.defaultLogLevel>off</org.slf4j.simpleLogger.defaultLogLevel>
                    <junit.jupiter.execution.timeout.default>5m</junit.jupiter.execution.timeout.default>
                  </systemPropertyVariables>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
