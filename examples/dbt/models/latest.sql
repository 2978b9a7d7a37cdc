{{ config(materialized="incremental", incremental_strategy="merge", unique_key="id") }}

select id, country, kg from {{ ref("located") }}
