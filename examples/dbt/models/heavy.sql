{{ config(materialized="table", on_table_exists="rename") }}

select id, kg from {{ ref("located") }} where kg > 25
