"""DuckLake, whose truth is in Postgres.

It reads the footer of a file that it adds, and has no way to plan without scanning. So every entry
names the same real file, and a plan includes reading one row of it.
"""

import duckdb
from duckdb_extensions import import_extension

from . import FILES_PER_DAY, ROWS, File, Place, store

EXTENSIONS = ["httpfs", "postgres_scanner", "ducklake"]


class Table:
    def __init__(self, place: Place):
        self.place, self.file = place, f"{place.uri}/real.parquet"
        self.db = duckdb.connect(config={"autoinstall_known_extensions": False})
        for extension in EXTENSIONS:
            import_extension(extension, con=self.db)
            self.db.load_extension(extension)
        options = store()
        self.db.execute(
            f"""CREATE SECRET (TYPE s3, URL_STYLE 'path', USE_SSL false,
                ENDPOINT '{options["endpoint"].removeprefix("http://")}',
                KEY_ID '{options["access_key_id"]}', SECRET '{options["secret_access_key"]}');
            SET ducklake_max_retry_count = 1000000;
            SET ducklake_retry_wait_ms = 20;
            SET ducklake_retry_backoff = 1.1"""
        )

    def _attach(self) -> None:
        self.db.execute(
            f"""ATTACH IF NOT EXISTS
                'ducklake:postgres:host=127.0.0.1 port={self.place.postgres_port} user=postgres'
                AS lake (DATA_PATH '{self.place.uri}/', METADATA_SCHEMA '{self.place.name}')"""
        )

    def _write_real_file(self, file: File) -> None:
        low, high = file.ids
        rows = f"SELECT range AS id, {file.day}::BIGINT AS day FROM range({low}, {high + 1})"
        self.db.execute(f"COPY ({rows}) TO '{self.file}'")

    def create(self) -> None:
        self._attach()
        self.db.execute("CREATE TABLE lake.shipments (id BIGINT, day BIGINT)")
        self._write_real_file(File(0))

    def open(self) -> None:
        self.db.execute("SET threads = 1")
        self._attach()

    def append(self, number: int) -> None:
        self.db.execute(f"CALL ducklake_add_data_files('lake', 'shipments', '{self.file}')")

    def files(self) -> int:
        self._attach()
        listed = self.db.sql("SELECT count(*) FROM ducklake_list_files('lake', 'shipments')")
        return listed.fetchone()[0]

    def load(self, files: int) -> None:
        """Adds one file, and then copies its catalog rows, as a million calls would take hours."""
        self._write_real_file(File(files // 2))
        self._attach()
        self.append(0)
        low = f"CASE column_id WHEN 1 THEN n * {ROWS} ELSE n / {FILES_PER_DAY} END"
        high = f"{low} + CASE column_id WHEN 1 THEN {ROWS - 1} ELSE 0 END"
        self._in_postgres(
            f"""SET LOCAL search_path = {self.place.name};
            WITH one AS (DELETE FROM ducklake_data_file RETURNING *)
            INSERT INTO ducklake_data_file
                SELECT copy.* FROM one, generate_series(0, {files - 1}) n,
                jsonb_populate_record(one.*::ducklake_data_file,
                    jsonb_build_object('data_file_id', n, 'row_id_start', n * {ROWS})) copy;
            WITH one AS (DELETE FROM ducklake_file_column_stats RETURNING *)
            INSERT INTO ducklake_file_column_stats
                SELECT copy.* FROM one, generate_series(0::bigint, {files - 1}) n,
                jsonb_populate_record(one.*::ducklake_file_column_stats,
                    jsonb_build_object(
                        'data_file_id', n, 'min_value', {low}, 'max_value', {high})) copy;
            DELETE FROM ducklake_table_column_stats;
            ANALYZE"""
        )

    def _in_postgres(self, statements: str) -> None:
        import psycopg2

        server = psycopg2.connect(host="127.0.0.1", port=self.place.postgres_port, user="postgres")
        with server, server.cursor() as cursor:
            cursor.execute(statements)
        server.close()

    def plan(self, column: str, value: int) -> None:
        self._attach()
        found = self.db.sql(f"SELECT id FROM lake.shipments WHERE {column} = {value} LIMIT 1")
        assert found.fetchall(), "the real file should have matched"


def attached(place: Place) -> duckdb.DuckDBPyConnection:
    """A new DuckDB whose tables are those of the lake at this place."""
    table = Table(place)
    table._attach()
    return table.db.execute("USE lake")
